"""The part of `mtfed site check` that loads the data and the encoder."""

from collections.abc import Iterator

from mtfed.data.meds.directory import list_task_directories
from mtfed.protocol.errors import ConfigurationError, MtfedError
from mtfed.protocol.site_api import ExclusionReason, FederationResponse, list_withheld_tasks
from mtfed.site.commands.check_result import CheckResult
from mtfed.site.privacy_ledger import LedgerFile
from mtfed.site.rounds.declines import DeclineError
from mtfed.site.rounds.permitted_data import load_permitted_data
from mtfed.site.rounds.training import SiteTrainer
from mtfed.site.state import SiteState

_CYCLE_UPDATE_COUNT = 35
_DEFINITION_REASONS = (
    ExclusionReason.UNACCEPTED_DEFINITION,
    ExclusionReason.DEFINITION_MISMATCH,
    ExclusionReason.UNDERIVABLE_LABELS,
)


def check_data(state: SiteState, federation: FederationResponse) -> Iterator[CheckResult]:
    configuration, definition = state.read_configuration(), federation.get_latest_definition()
    ledger = LedgerFile(state.ledger_path, is_preview=True).record.add_copy(federation.budget_spending)
    try:
        ledger.check_policy(configuration.policy)
    except ConfigurationError as error:
        yield CheckResult("policy", "failed", str(error), "edit site.toml")
    budget = configuration.policy.privacy_budget
    if budget and budget.round_count and budget.round_count < _CYCLE_UPDATE_COUNT:
        detail = (
            f"the privacy budget ends after {budget.round_count} updates, and a cycle can need "
            f"{_CYCLE_UPDATE_COUNT}. If most sites stop early, the heads stay uncalibrated and untested"
        )
        yield CheckResult(
            "policy", "warning", detail, "delete round_count, so that the budget lasts one cycle"
        )
    try:
        data = load_permitted_data(state, configuration, definition, federation.tasks)
    except (MtfedError, OSError) as error:
        yield CheckResult("data", "failed", str(error), "correct the data, or data_directory in site.toml")
        return
    if data.label_counts:
        counts = ", ".join(f"{task} ({count} subjects)" for task, count in sorted(data.label_counts.items()))
        yield CheckResult("data", "ok", f"trains {counts}")
    elif not data.admission.explanations:
        fix = f"add labels/<task>/ for one of {', '.join(federation.tasks)}, or review [policy] in site.toml"
        yield CheckResult("data", "failed", "the policy and the data admit no task", fix)
    for task, explanation in data.admission.explanations.items():
        fix = "none; the policy protects these subjects, and docs/privacy.md describes its settings"
        if data.ledger and data.admission.reasons.get(task) == ExclusionReason.TOO_FEW_SUBJECTS:
            fix = "add labels; docs/privacy.md says when a privacy budget counts them again"
        if data.admission.reasons.get(task) == ExclusionReason.WRONG_LABEL_SCALE:
            fix = f"correct labels/{task}/ or the task; docs/data.md describes this check"
        if data.admission.reasons.get(task) in _DEFINITION_REASONS:
            fix = "none, unless the site is to train it; docs/tasks.md describes definitions"
        yield CheckResult("data", "warning", f"task {task} is left out: {explanation}", fix)
    for task in list_withheld_tasks(federation.excluded_tasks):
        detail = (
            f"task {task} is withheld: in the site's last round, its labels contradicted the median site's"
        )
        yield CheckResult(
            "data", "warning", detail, f"correct labels/{task}/; `mtfed site status` has the figures"
        )
    for task, explanation in data.admission.masked_only_tasks.items():
        yield CheckResult("data", "ok", f"task {task} trains only in masked rounds: {explanation}")
    known_names = {task.casefold() for task in federation.tasks}  # labels/ matches in any letter case.
    names = (path.name for path in list_task_directories(configuration.data_directory) if path.is_dir())
    unknown_tasks = sorted(
        {task for task in names if task.casefold() not in known_names}
        | {task for task in configuration.policy.allowed_tasks or () if task not in federation.tasks}
    )
    if unknown_tasks:
        detail = f"allowed_tasks or labels/ names {', '.join(unknown_tasks)}, which the federation lacks"
        fix = f"none, unless one is meant to be a task of the federation: {', '.join(federation.tasks)}"
        yield CheckResult("data", "warning", detail, fix)
    for message in data.dataset.warnings:
        yield CheckResult("data", "warning", message, "correct the data or its code mapping")
    try:
        SiteTrainer(configuration, definition, data)
    except DeclineError as error:
        fix = "install the encoder package that the administrator uses, and review site.toml"
        yield CheckResult("model", "failed", str(error), fix)
    else:
        yield CheckResult(
            "model", "ok", f"encoder {definition.encoder}, {definition.layout.parameter_count:,} parameters"
        )
