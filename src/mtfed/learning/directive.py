"""What the learner decides for one round. The plan stores it, so that every replica uses the same values."""

import functools

from mtfed.learning.state import Cycle, LearnerState
from mtfed.protocol.base import Fraction, Name, NonNegative, Positive, Struct, decode
from mtfed.protocol.finishing import PathState
from mtfed.protocol.label_checks import LabelCheck
from mtfed.protocol.learning import ExtraFields
from mtfed.protocol.outputs import OutputName, get_task_name
from mtfed.protocol.rounds import RoundPlan


class Directive(Struct, frozen=True, kw_only=True):
    state: LearnerState
    """The state on which the round starts. Its cycle names the round's phase."""
    trains_encoder: bool = False
    """Whether the plan has an `UplinkCode`."""
    extra_fields: ExtraFields = {}
    label_checks: dict[OutputName, LabelCheck] = {}
    withholding_sites: dict[Name, tuple[Name, ...]] = {}
    """`aggregation` adds both. This one is by task."""
    path_states: dict[OutputName, PathState] = {}
    """The linear paths that the round trains."""
    task_weights: dict[Name, NonNegative]
    """Each task's weight in the encoder's loss."""
    encoder_noise_variances: dict[Name, NonNegative] = {}
    """As in `TrainingDirective`, if every site adds its part of the noise."""
    event_counts: dict[Name, NonNegative] = {}
    """For each task that has labels: about its positives, if they are rare."""
    rate: Fraction = 1.0
    """The fraction of the full learning rate."""
    weight_decay: Fraction = 0.0
    """The fraction of each of the encoder's matrices that the round removes."""
    hashed_gain: Positive = 1.0
    """The factor on the step of each hashed matrix."""
    input_gain: Fraction = 1.0
    """The factor on the step and the decay of an input layer that a hashed block follows."""
    whitening_damping: NonNegative = 1.0

    @property
    def cycle(self) -> Cycle:
        assert self.state.cycle is not None
        return self.state.cycle

    def estimate_output_events(self, output: str) -> float:
        """Return an output's part of its task's `event_counts`, which are the mean over the outputs."""
        task = get_task_name(output)
        own, mean = (self.state.get_record(name).squared_error or 1 for name in (output, task))
        return self.event_counts[task] * (own / mean)


def get_directive(plan: RoundPlan) -> Directive:
    """Return the directive of `plan`, or raise `FormatError`. Repeated calls take constant time."""
    return _decode_directive(plan.directive)


def get_state(plan: RoundPlan) -> LearnerState:
    return get_directive(plan).state


@functools.lru_cache(maxsize=4)
def _decode_directive(data: bytes) -> Directive:
    return decode(data, Directive)
