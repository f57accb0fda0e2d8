"""The codes, tasks and variants of the synthetic cohort. A change here invalidates all quality figures."""

from dataclasses import dataclass, replace
from typing import Literal

COHORT_FORMAT_VERSION = 1
MINIMUM_SITE_SIZE = 80


@dataclass(frozen=True)
class Code:
    name: str
    kind: Literal["static", "vital", "lab", "flag"]
    """A flag is a timed event without a value."""
    center: float = 0.0
    spread: float = 1.0
    """The standard deviation. For a lab, which is log-normal, that of the logarithm."""


CODES = (
    Code("AGE", "static", 60, 11),
    Code("BMI", "static", 27, 4),
    Code("HEIGHT", "static", 167, 9),
    Code("FRAILTY_SCORE", "static", 50, 10),
    Code("VITAL//HEART_RATE", "vital", 86, 14),
    Code("VITAL//SYSTOLIC_PRESSURE", "vital", 122, 18),
    Code("VITAL//DIASTOLIC_PRESSURE", "vital", 68, 10),
    Code("VITAL//RESPIRATORY_RATE", "vital", 19, 3),
    Code("VITAL//TEMPERATURE", "vital", 37.1, 0.6),
    Code("VITAL//OXYGEN_PRESSURE", "vital", 95, 14),
    Code("LAB//ALBUMIN", "lab", 3.4, 0.17),
    Code("LAB//ALT", "lab", 32, 0.5),
    Code("LAB//BICARBONATE", "lab", 24, 0.15),
    Code("LAB//BILIRUBIN", "lab", 0.8, 0.5),
    Code("LAB//BUN", "lab", 20, 0.45),
    Code("LAB//CALCIUM", "lab", 8.8, 0.07),
    Code("LAB//CREATININE", "lab", 1.1, 0.4),
    Code("LAB//CRP", "lab", 20, 0.55),
    Code("LAB//GLUCOSE", "lab", 125, 0.28),
    Code("LAB//HEMOGLOBIN", "lab", 11.5, 0.16),
    Code("LAB//INR", "lab", 1.2, 0.2),
    Code("LAB//LACTATE", "lab", 1.7, 0.45),
    Code("LAB//MAGNESIUM", "lab", 2.0, 0.14),
    Code("LAB//PLATELETS", "lab", 210, 0.35),
    Code("LAB//POTASSIUM", "lab", 4.1, 0.12),
    Code("LAB//SODIUM", "lab", 139, 0.03),
    Code("LAB//TROPONIN", "lab", 0.04, 0.55),
    Code("LAB//WBC", "lab", 9.5, 0.38),
    Code("MEDICATION//ANTIBIOTIC", "flag"),
    Code("MEDICATION//DIURETIC", "flag"),
    Code("MEDICATION//VASOPRESSOR", "flag"),
    Code("PROCEDURE//VENTILATION", "flag"),
)

SHARED_FACTORS = ("severity", "infection", "renal", "respiratory", "frailty", "circulation")
TaskGroup = Literal["common", "uncommon", "negative", "unrelated", "rare", "scarce", "hourly"]


@dataclass(frozen=True)
class Task:
    name: str
    group: TaskGroup
    type: Literal["binary", "regression"]
    center: float
    """The prevalence, or the median of a regression label."""
    loadings: tuple[float, ...]
    """The direction of the shared part of the risk score, over `SHARED_FACTORS`."""
    own_fraction: float
    """The fraction of the risk score's variance that no other task shares."""


TASKS = (
    Task("mortality", "common", "binary", 0.12, (8, 2, 2, 3, 3, 3), 0.10),
    Task("length_of_stay", "common", "regression", 4.0, (5, 3, 0, 2, 6, 0), 0.20),
    Task("sepsis", "common", "binary", 0.15, (3, 9, 1, 1, 0, 2), 0.10),
    Task("readmission", "common", "binary", 0.20, (1, 0, 3, 1, 9, 0), 0.25),
    Task("kidney_injury", "common", "binary", 0.22, (2, 1, 9, 0, 1, 3), 0.15),
    Task("icu_transfer", "uncommon", "binary", 0.18, (7, 3, 0, 5, 0, 4), 0.15),
    Task("respiratory_failure", "uncommon", "binary", 0.16, (2, 3, 0, 9, 1, 0), 0.20),
    Task("delirium", "uncommon", "binary", 0.20, (2, 4, 2, 0, 7, 0), 0.30),
    Task("peak_lactate", "uncommon", "regression", 2.2, (4, 3, 2, 0, 0, 8), 0.20),
    Task("discharge_home", "negative", "binary", 0.60, (-6, -1, -2, -2, -7, -1), 0.20),
    Task("hypoglycemia", "unrelated", "binary", 0.15, (0, 0, 0, 0, 0, 0), 1.0),
    Task("drug_reaction", "unrelated", "binary", 0.15, (0, 0, 0, 0, 0, 0), 1.0),
    Task("pulmonary_embolism", "rare", "binary", 0.18, (3, 0, 0, 6, 2, 6), 0.45),
    Task("septic_shock", "scarce", "binary", 0.20, (5, 7, 2, 0, 0, 4), 0.10),
)


def _define_hospital_tasks(**prevalences: float) -> tuple[Task, ...]:
    """Return `TASKS` with `prevalences`, an hourly task, and a rare task that shares no factor."""
    tasks = {task.name: replace(task, center=prevalences.get(task.name, task.center)) for task in TASKS}
    tasks["icu_transfer"] = replace(tasks["icu_transfer"], name="icu_transfer_hourly", group="hourly")
    tasks["pulmonary_embolism"] = replace(
        tasks["pulmonary_embolism"], loadings=(0,) * len(SHARED_FACTORS), own_fraction=1.0
    )
    return tuple(tasks.values())


@dataclass(frozen=True, kw_only=True)
class Diagnoses:
    """Sparse codes without a value, whose frequencies follow Zipf's law."""

    code_count: int = 200
    zipf_exponent: float = 1.0
    signal_fraction: float = 0.15
    """The fraction of a risk score's variance that the codes cause, except for the rare task."""
    combination: Literal["sum", "maximum"] = "sum"
    """How the effects of a subject's codes on one factor combine."""
    cluster_effect: float = 0.0
    """The effect of unobserved comorbidity clusters on the logarithm of a code's frequency."""
    recorded_fraction: float = 1.0
    repeat_rate: float = 0.3
    """The mean number of a recorded code's events after the first."""

    def list_codes(self) -> list[str]:
        return [f"DIAGNOSIS//D{index:03d}" for index in range(self.code_count)]


@dataclass(frozen=True, kw_only=True)
class Variant:
    """The structure of one generator. Amounts are in standard deviations of the affected quantity."""

    latent: Literal["gaussian", "mixture", "student"] = "gaussian"
    trajectory: Literal["linear", "exponential", "step"] = "linear"
    nonlinearity: Literal["product", "threshold", "magnitude", "network"] = "product"
    nonlinear_fraction: float = 0.3
    is_saturating: bool = False
    """Whether measurements pass through tanh."""
    history_days: float = 0.0
    """The span of the events that precede the 48-hour stay."""
    measurement_rate: float = 1.0
    informative_sampling: float = 0.25
    """The effect of severity on the logarithm of the measurement rate."""
    missing_lab_fraction: float = 0.03
    """The fraction of labs that a site never records."""
    measurement_noise: float = 0.4
    outlier_fraction: float = 0.0
    label_noise: float = 0.0
    """The fraction of training labels that are replaced by another subject's."""
    case_mix_shift: float = 0.3
    assay_offset: float = 0.15
    assay_gain: float = 0.0
    prevalence_shift: float = 0.1
    loading_noise: float = 0.0
    """Perturbs the nonzero entries of `Task.loadings`, which changes the task correlations."""
    size_distribution: Literal["lognormal", "pareto"] = "lognormal"
    """The distribution of the site sizes, and of the number of hourly rows per stay."""
    tasks: tuple[Task, ...] = TASKS
    """The tasks correspond to `TASKS` by index. The prevalence of an hourly task is per stay."""
    logit_scale: float = 2.8
    horizon_hours: float = 6.0
    diagnoses: Diagnoses | None = None
    has_low_prevalences: bool = False
    """Whether the less common tasks and the test set are enlarged, so that they have enough positives."""

    def list_codes(self) -> list[str]:
        return [code.name for code in CODES] + (self.diagnoses.list_codes() if self.diagnoses else [])


VARIANTS = {
    "default": Variant(),
    "nonlinear": Variant(
        latent="mixture",
        trajectory="exponential",
        nonlinearity="threshold",
        nonlinear_fraction=0.45,
        is_saturating=True,
        measurement_noise=0.3,
        informative_sampling=0.0,
        loading_noise=1.5,
    ),
    "sparse": Variant(
        nonlinearity="magnitude",
        nonlinear_fraction=0.2,
        history_days=1500,
        measurement_rate=0.7,
        informative_sampling=0.5,
        missing_lab_fraction=0.15,
        outlier_fraction=0.003,
        label_noise=0.08,
        loading_noise=1.5,
        size_distribution="pareto",
    ),
    # Reserved for final evaluation: never tune on this variant.
    "holdout": Variant(
        latent="student",
        trajectory="step",
        nonlinearity="network",
        nonlinear_fraction=0.35,
        history_days=20,
        missing_lab_fraction=0.08,
        label_noise=0.03,
        case_mix_shift=0.45,
        assay_offset=0.2,
        assay_gain=0.15,
        prevalence_shift=0.25,
        loading_noise=2.5,
    ),
    "hospital": Variant(
        tasks=_define_hospital_tasks(
            mortality=0.02,
            sepsis=0.012,
            readmission=0.05,
            kidney_injury=0.035,
            icu_transfer=0.09,
            respiratory_failure=0.025,
            delirium=0.04,
            hypoglycemia=0.045,
            drug_reaction=0.04,
            pulmonary_embolism=0.045,
        ),
        logit_scale=2.2,
        diagnoses=Diagnoses(),
        has_low_prevalences=True,
        missing_lab_fraction=0.08,
        prevalence_shift=0.2,
    ),
    # Reserved for final evaluation: never tune on this variant.
    "hospital-holdout": Variant(
        tasks=_define_hospital_tasks(
            mortality=0.011,
            sepsis=0.03,
            readmission=0.04,
            kidney_injury=0.02,
            icu_transfer=0.08,
            respiratory_failure=0.035,
            delirium=0.025,
            discharge_home=0.8,
            hypoglycemia=0.04,
            drug_reaction=0.05,
            pulmonary_embolism=0.04,
        ),
        logit_scale=2.4,
        horizon_hours=8,
        diagnoses=Diagnoses(
            code_count=210,
            zipf_exponent=0.9,
            signal_fraction=0.25,
            combination="maximum",
            cluster_effect=0.8,
            recorded_fraction=0.9,
            repeat_rate=1.5,
        ),
        has_low_prevalences=True,
        latent="mixture",
        trajectory="exponential",
        nonlinearity="network",
        history_days=60,
        measurement_rate=0.8,
        informative_sampling=0.4,
        missing_lab_fraction=0.12,
        outlier_fraction=0.001,
        label_noise=0.02,
        case_mix_shift=0.35,
        assay_gain=0.1,
        prevalence_shift=0.3,
        loading_noise=2.0,
        size_distribution="pareto",
    ),
}
