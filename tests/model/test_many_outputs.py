"""A site's work grows in proportion to its tasks' outputs."""

from mtfed.model.training.sampling import RowSampler
from tests.learning.linear_sites import create_rows


def test_twice_the_outputs_need_about_twice_the_passes_over_the_rows(monkeypatch):
    def count_pass(*arguments):
        pass_counts[-1] += 1
        return count_rows(*arguments)

    def draw_labels(values, generator):
        return generator.integers(2, size=len(values))

    datasets = [
        create_rows(100, {f"task-{index}": draw_labels for index in range(count)}, seed=0)
        for count in (40, 80)
    ]
    index_type, pass_counts = type(datasets[0].subject_index), []
    count_rows = index_type.count_rows
    monkeypatch.setattr(index_type, "count_rows", count_pass)
    for dataset in datasets:
        pass_counts.append(0)
        RowSampler(dataset)
    assert pass_counts[1] <= 2.5 * pass_counts[0]
