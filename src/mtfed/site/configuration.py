"""site.toml, which only the site's operator writes. Nothing that the coordinator sends can change it."""

from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta

from mtfed.protocol.base import Count, Digest, Name, PositiveCount, Struct
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.learning import TaskSettings, TrainingDirective
from mtfed.protocol.masking import MAXIMUM_CLASS_COUNT
from mtfed.site.privacy_budget import PrivacyBudget


class Policy(Struct, frozen=True, kw_only=True):
    allowed_tasks: tuple[Name, ...] | None = None
    """None allows every task that has labels."""
    accepted_definitions: dict[Name, Digest] = {}
    """By task, the hash of the only definition from which the site derives its labels."""
    minimum_subject_count: Count = 11
    """The fewest subjects of a task, and of each class of a binary task, behind any update."""
    class_minimum_scope: Literal["alliance", "site"] = "alliance"
    """With "alliance", the classes of a masked round need the minimum only in the sum over its sites."""
    reports_metrics: bool = True
    allows_evaluation: bool = True
    """Whether `admin evaluate` gets noisy counts of the held-out subjects. It needs `reports_metrics`."""
    permitted_encoder: str | tuple[str, ...] | None = None
    """The only "package.module:factory" that the site imports. A list prepares for a change of encoder."""
    privacy_budget: PrivacyBudget | None = None
    """It gives a provable bound on what leaves the site. It is off by default, because it costs accuracy and
    ends the site's training (journal/differential-privacy.md). Set it if the coordinator is not trusted."""
    allows_updates_without_budget: bool = False
    """Whether a site that has spent any privacy budget still takes part once it has none."""
    allows_unmasked_updates: bool = False
    """Whether a site that has been assigned a masked round still answers one without masks."""
    allows_reduced_encoder_noise: bool = False
    """Whether the site follows a `training.encoder_noise` below 1."""

    @property
    def shares_class_minimum(self) -> bool:
        """Whether the key holders enforce the class minimum in the site's stead."""
        return self.class_minimum_scope == "alliance" and self.minimum_subject_count <= MAXIMUM_CLASS_COUNT

    def allows_task(self, task: str) -> bool:
        return self.allowed_tasks is None or task in self.allowed_tasks

    def select_tasks(self, tasks: Mapping[str, TaskSettings]) -> dict[str, TaskSettings]:
        return {name: task for name, task in tasks.items() if self.allows_task(name)}

    def select_noise_variances(self, directive: TrainingDirective) -> dict[str, float]:
        """Return `encoder_noise_variances`, scaled by an `encoder_noise` below 1 if the site consents."""
        factor = directive.training.reduced_noise_factor if self.allows_reduced_encoder_noise else 1
        return {task: factor * variance for task, variance in directive.encoder_noise_variances.items()}

    @property
    def needs_budget_consent(self) -> bool:
        """Whether a site that has had a budget must send nothing under this policy."""
        return self.privacy_budget is None and not self.allows_updates_without_budget

    def check_budget(self, spent_cost: float) -> None:
        if spent_cost and self.needs_budget_consent:
            raise ConfigurationError(
                "the site has had a privacy budget, but site.toml has none; set privacy_budget again, "
                "or set allows_updates_without_budget = true under [policy]"
            )

    def check_encoder(self, definition: Definition) -> None:
        permitted = self.permitted_encoder or ()
        names = (permitted,) if isinstance(permitted, str) else permitted
        if definition.encoder not in (*BUILTIN_ENCODERS, *names):
            raise ConfigurationError(
                f"the federation uses the custom encoder {definition.encoder!r}, but the site permits "
                f"{', '.join(names) or 'none'}. Review and install that module, then enroll with "
                "--permit-encoder or set permitted_encoder under [policy] in site.toml"
            )


class NetworkSettings(Struct, frozen=True, kw_only=True):
    proxy: str | None = None
    """An HTTP proxy URL. None follows HTTPS_PROXY and NO_PROXY, and "" connects directly."""
    ca_certificate: Path | None = None
    """A PEM file that is trusted besides the federation's certificate authority."""
    urls: tuple[Annotated[str, Meta(pattern=r"\Ahttps://")], ...] = ()
    """Replaces the replica URLs that the coordinator announces."""
    maximum_kilobits_per_second: PositiveCount | None = None
    """In each direction."""
    egress_log_megabytes: PositiveCount = 1024


class ResourceSettings(Struct, frozen=True, kw_only=True):
    thread_count: Annotated[int, Meta(ge=1, le=1024)] = 1
    device: str = "auto"


class SiteConfiguration(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    data_directory: Path
    policy: Policy = Policy()
    network: NetworkSettings = NetworkSettings()
    resources: ResourceSettings = ResourceSettings()
