"""The messages and records that describe how well a version predicts."""

from typing import Literal

from mtfed.protocol.base import Count, Finite, Fraction, Name, NonNegative, PositiveCount, Struct

ValidationScope = Literal["report", "loss_change", "change_flag"]
"""Whether a site sends a task's validation sums, its loss minus `Baseline.mean_loss` as `loss_sum`, or
neither. It can add the flag of a revision of its data to each."""


class ValidationMetrics(Struct, frozen=True, kw_only=True):
    """The exact metrics of one task on one dataset. A metric that does not apply is None."""

    row_count: PositiveCount
    auroc: Fraction | None = None
    auprc: Fraction | None = None
    calibration_error: Fraction | None = None
    r2: Finite | None = None
    mean_absolute_error: NonNegative | None = None


class ValidationReport(Struct, frozen=True, kw_only=True):
    """One site's sums over its validation rows for one task. They can be added across sites.

    The row weights add up to `subject_count`. Regression labels and predictions are standardized.
    """

    subject_count: PositiveCount
    is_perturbed: bool
    """Whether the sums contain zero-mean privacy noise, which can make any of them negative."""
    label_sum: Finite
    prediction_sum: Finite
    loss_sum: Finite
    """The sum of the log loss or of the squared error."""
    squared_label_sum: Finite = 0.0
    """Only regression tasks set it."""
    pair_sum: Finite = 0.0
    """The number of pairs of a positive and a negative row, divided by `subject_count - 1`."""
    concordance_sum: Finite = 0.0
    """Like `pair_sum`, but a pair counts -1 if the negative row scores higher, and 0 if the scores tie."""
    clipped_subject_sum: Finite = 0.0
    """The number of subjects with a regression label or prediction beyond `REPORTED_VALUE_LIMIT`."""


SUM_NAMES = tuple(name for name in ValidationReport.__struct_fields__ if name.endswith("_sum"))


class Baseline(Struct, frozen=True, kw_only=True):
    """A sample of a task's training subjects, as of a site's first round in a cycle. It stays at the site."""

    version: Count
    """The cycle's base version."""
    subjects: bytes
    revision_version: Count = 0
    """The base version of the last cycle whose data was a revision of that of the cycle before."""
    is_revised: bool = False
    """Whether a restore has brought the cycle back after a revision."""
    model_hash: str | None = None
    mean_loss: float = 0.0
    """The validation loss of that model, in the site's first round after the cycle's end."""
    earlier_losses: tuple[tuple[Count, str, float], ...] = ()
    """`version`, `model_hash` and `mean_loss` of earlier cycles, which a restore can bring back."""


class PairedGain(Struct, frozen=True, kw_only=True):
    """The fraction of a task's squared error that a challenger removes on the validation subjects."""

    value: Finite
    standard_error: NonNegative


class ValidationSummary(Struct, frozen=True, kw_only=True, gc=False):
    """One task's metrics over the validation subjects of all sites. An undefined metric is None."""

    site_count: PositiveCount
    """The number of sites that reported on this version."""
    subject_count: Count
    """The validation subjects of those sites. It is 0 if it is unknown."""
    coverage: Fraction
    """The fraction of the task's registered labels at the sites that reported."""
    auroc: Fraction | None = None
    r2: Finite | None = None
    """It is None if `is_clipped`."""
    is_clipped: bool | None = None
    """Whether labels or predictions exceed the reports' range. All metrics then describe clipped values.
    It is None in a summary of release 0.4.0 or earlier."""
    clipped_r2: Finite | None = None
    """If `is_clipped`, the R² of the clipped values. It ranks versions, but can far exceed the labels' R²."""
    score_standard_error: NonNegative | None = None
    """The approximate standard error of `score`, from sampling and privacy noise."""
    log_loss: NonNegative | None = None
    squared_error: NonNegative | None = None
    """The mean squared error, in the square of the labels' unit."""
    predicted_over_observed: NonNegative | None = None
    mean_error: Finite | None = None
    """The mean prediction minus the mean label."""
    calibration_z_score: Finite | None = None
    """`mean_error` divided by its standard error."""

    @property
    def score(self) -> float | None:
        """The metric by which versions are ranked: `auroc`, `r2` or `clipped_r2`."""
        if self.is_clipped:
            return self.clipped_r2
        return self.r2 if self.auroc is None else self.auroc

    @property
    def score_name(self) -> str:
        if self.is_clipped:
            return "clipped R²"
        return "AUROC" if self.r2 is None and self.squared_error is None else "R²"

    @property
    def loss(self) -> float | None:
        return self.squared_error if self.log_loss is None else self.log_loss


class VersionValidation(Struct, frozen=True, kw_only=True):
    version: Count
    """The version that the sites scored. The manifest of the next version records the metrics."""
    tasks: dict[Name, ValidationSummary]


class BestVersion(Struct, frozen=True, kw_only=True):
    version: Count
    score: Finite
    summary: ValidationSummary
