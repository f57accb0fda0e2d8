"""The limits that a site's policy puts on reading its data."""

from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class ReadPolicy:
    allowed_tasks: tuple[str, ...] | None = None
    """The only tasks whose label directories are listed or read. None allows all."""
    isolates_subjects: bool = False
    """Whether no subject's data may decide how another's is read, which differential privacy requires."""
    isolates_held_out: bool = False
    """Whether no held-out subject's data may affect the other subjects' rows, or a decision about them."""

    def allows_task(self, task: str) -> bool:
        return self.allowed_tasks is None or task in self.allowed_tasks


UNRESTRICTED = ReadPolicy()
