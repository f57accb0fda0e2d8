"""The validation losses from which a shift of the site's data is measured. Lost ones are measured again."""

from collections.abc import Mapping

from mtfed.protocol.base import Name
from mtfed.protocol.validation import Baseline
from mtfed.site.state import StateFile

_MAXIMUM_EARLIER_COUNT = 256
"""For each task. A cycle adds one baseline."""


class StoredBaselines(StateFile, frozen=True, kw_only=True):
    tasks: dict[Name, Baseline] = {}
    earlier: dict[Name, tuple[Baseline, ...]] = {}
    """Those of the last models of earlier cycles, newest first. A restore can bring such a model back."""

    def select_baselines(self, model_hash: str) -> dict[str, Baseline]:
        """Return each task's baseline of the model with `model_hash`."""
        return {
            task: baseline
            for task, latest in self.tasks.items()
            for baseline in (latest, *self.earlier.get(task, ()))
            if baseline.model_hash == model_hash
        }

    def add_baselines(self, baselines: Mapping[str, Baseline]) -> "StoredBaselines":
        earlier = dict(self.earlier)
        for task in baselines.keys() & self.tasks.keys():
            known = (self.tasks[task], *earlier.pop(task, ()))
            if others := tuple(item for item in known if item.model_hash != baselines[task].model_hash):
                earlier[task] = others[:_MAXIMUM_EARLIER_COUNT]
        return StoredBaselines(tasks=self.tasks | dict(baselines), earlier=earlier)
