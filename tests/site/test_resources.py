import pytest

from mtfed.site import resources


@pytest.mark.parametrize(
    ("megabytes", "cpu_count", "thread_count"), [(1, 16, 1), (125, 16, 3), (125, 2, 2), (700, 16, 8)]
)
def test_a_large_site_starts_with_several_threads(tmp_path, monkeypatch, megabytes, cpu_count, thread_count):
    (tmp_path / "data").mkdir()
    for index in range(2):
        with (tmp_path / f"data/{index}.parquet").open("wb") as file:
            file.truncate(megabytes * 10**6)
    monkeypatch.setattr(resources, "count_usable_cpus", lambda: cpu_count)
    assert resources.propose_resources(tmp_path).thread_count == thread_count
