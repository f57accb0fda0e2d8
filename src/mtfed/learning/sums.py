"""The sums over a round's sites, which are all that learning reads."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property

from mtfed.codec import Vector
from mtfed.protocol.outputs import list_output_names
from mtfed.tasks.statistics import TaskStatistics, average_outputs, list_outputs


@dataclass(frozen=True, kw_only=True)
class RoundSums:
    outputs: Mapping[str, TaskStatistics]
    """The tasks that have their quorum and their class minimum."""
    mean_delta: Vector
    """The weighted mean of the sites' coefficients. It is empty in a validation round."""
    step_scales: tuple[float, ...]
    expected_rms: tuple[float, ...]
    """The `UplinkCode.expected_rms` of the next round. It is empty if this one has measured none."""
    is_wrapped: bool = False
    """Whether the encoder's sum has outgrown its range, so that `mean_delta` is zero."""
    rounding_errors: tuple[float, ...] = ()
    """For each tensor, a bound on the standard deviation of the rounding error in `mean_delta`."""

    @cached_property
    def tasks(self) -> dict[str, TaskStatistics]:
        """One record for each task of `outputs`: the mean over its head's outputs, with all its subjects."""
        means = {task: average_outputs(statistics) for task, statistics in self.outputs.items()}
        for task, terms in means.items():
            if "subject_count" in (terms.dtype.names or ()):
                terms["subject_count"] = self.outputs[task]["subject_count"].max()
        return means

    @cached_property
    def records(self) -> dict[str, TaskStatistics]:
        """The record of each output, by its name."""
        return {
            output: terms
            for task, statistics in self.outputs.items()
            for output, terms in zip(
                list_output_names(task, statistics.size), list_outputs(statistics), strict=True
            )
        }
