"""A binary output's ROC, precision-recall and calibration curves, as SVG."""

from collections.abc import Sequence

from mtfed.reporting.count_metrics import Estimate, OutputMetrics
from mtfed.reporting.elements import Element, create_element

_SIZE, _LEFT, _TOP = 200, 52, 10
_ROUND_LIMITS = [digit * 10.0**exponent for exponent in range(-4, 0) for digit in (1, 2, 4, 8)] + [1.0]

_Point = tuple[float, Estimate]


def create_plots(result: OutputMetrics) -> Element:
    thresholds, prevalence = result.thresholds, result.metrics["prevalence"]
    zero, one = (Estimate(value=value, lower=value, upper=value) for value in (0.0, 1.0))
    roc = [(1.0, one), *((1 - item.specificity.value, item.sensitivity) for item in thresholds), (0.0, zero)]
    precision = [(1.0, prevalence), *((item.sensitivity.value, item.ppv) for item in thresholds)]
    calibration = [(point.predicted, point.observed) for point in result.calibration]
    precision_limit = _find_limit([ppv.upper for _, ppv in precision])
    limit = _find_limit([max(predicted, observed.upper) for predicted, observed in calibration])
    return create_element(
        "div",
        _create_plot(("ROC", "1 - specificity", "Sensitivity"), roc, (1, 1), (0, 1)),
        _create_plot(
            ("Precision and recall", "Sensitivity", "PPV"),
            precision,
            (1, precision_limit),
            (prevalence.value, prevalence.value),
        ),
        _create_plot(
            ("Calibration", "Predicted", "Observed"), calibration, (limit, limit), (0, limit), has_marks=True
        ),
        class_="plots",
    )


def _find_limit(values: Sequence[float]) -> float:
    return next(limit for limit in _ROUND_LIMITS if limit >= min(max(values), 1))


def _create_plot(
    titles: tuple[str, str, str],
    points: Sequence[_Point],
    limits: tuple[float, float],
    reference: tuple[float, float],
    *,
    has_marks: bool = False,
) -> Element:
    """`titles` are those of the plot and its axes. `reference` has the heights of the dashed line's ends."""

    def locate_point(x: float, y: float) -> tuple[float, float]:
        return round(_LEFT + _SIZE * x / limits[0], 1), round(_TOP + _SIZE * (1 - y / limits[1]), 1)

    def create_shape(tag: str, class_name: str, *corners: tuple[float, float]) -> Element:
        text = " ".join("{},{}".format(*locate_point(*corner)) for corner in corners)
        return create_element(tag, points=text, class_=class_name)

    shapes = []
    for step in range(5):
        x, y = (limit * step / 4 for limit in limits)
        left, top = locate_point(x, y)
        shapes += [
            create_shape("polyline", "grid", (x, 0), (x, limits[1])),
            create_shape("polyline", "grid", (0, y), (limits[0], y)),
            create_element("text", f"{x:.3g}", x=left, y=_TOP + _SIZE + 14, text_anchor="middle"),
            create_element("text", f"{y:.3g}", x=_LEFT - 5, y=top + 4, text_anchor="end"),
        ]
    shapes.append(create_shape("polyline", "reference", (0, reference[0]), (limits[0], reference[1])))
    if has_marks:
        for x, estimate in points:
            left, top = locate_point(x, estimate.value)
            shapes.append(create_shape("polyline", "curve", (x, estimate.lower), (x, estimate.upper)))
            shapes.append(create_element("circle", cx=left, cy=top, r=3))
    else:
        outline = [(x, item.lower) for x, item in points] + [(x, item.upper) for x, item in reversed(points)]
        shapes.append(create_shape("polygon", "band", *outline))
        shapes.append(create_shape("polyline", "curve", *((x, estimate.value) for x, estimate in points)))
    title, x_title, y_title = titles
    middle = _SIZE / 2
    plot = create_element(
        "svg",
        *shapes,
        create_element("text", x_title, x=_LEFT + middle, y=_TOP + _SIZE + 30, text_anchor="middle"),
        create_element(
            "text", y_title, transform=f"translate(11 {_TOP + middle}) rotate(-90)", text_anchor="middle"
        ),
        viewBox=f"0 0 {_LEFT + _SIZE + 18} {_TOP + _SIZE + 36}",
        role="img",
        aria_label=title,
    )
    return create_element("figure", create_element("figcaption", title), plot)
