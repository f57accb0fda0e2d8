"""The site's open bugs. README.md lists them under "Known issues"."""

import pytest

from mtfed.data.dataset import SiteDataset
from mtfed.protocol.learning import TaskSettings
from mtfed.site.configuration import Policy, PrivacyBudget
from mtfed.site.rounds.training import apply_policy
from tests.learning.linear_sites import create_rows


@pytest.mark.parametrize(
    ("label_std", "task_std", "has_warning"), [(0.06, 1, True), (0.06, 0.06, False), (1, 1, False)]
)
def test_a_site_with_a_budget_warns_of_a_narrow_label_with_the_default_std(
    caplog, label_std, task_std, has_warning
):
    rows = create_rows(150, {"ph": lambda values, _: 7.4 + label_std * values[:, 0]}, seed=0)
    data = apply_policy(
        Policy(privacy_budget=PrivacyBudget(epsilon=3)),
        SiteDataset.split_at(rows, rows.row_count),
        {"ph": TaskSettings(type="regression", mean=7.4 * (task_std != 1), std=task_std)},
        secret_seed=bytes(32),
    )
    assert "ph" in data.label_counts
    assert bool(data.dataset.warnings) == ("worse than a constant" in caplog.text) == has_warning
