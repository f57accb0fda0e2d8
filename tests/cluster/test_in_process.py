from msgspec.structs import replace

from mtfed.protocol.configuration import FederationConfiguration, format_toml, read_toml
from mtfed.simulation.in_process import InProcessFederation, define_federation, load_sites
from mtfed.simulation.scenario import DataSource, Scenario
from tests.cluster.scenarios import list_model_hashes, run_without_violation

ROUND_COUNT = 20
LENDER = "readmission"


async def test_one_process_gives_the_same_model_hashes_as_the_cluster(small_cohort, tmp_path):
    configuration = read_toml(small_cohort / "federation.toml", FederationConfiguration)
    tasks = {
        name: task if name == LENDER else replace(task, related={LENDER: 0.8})
        for name, task in configuration.tasks.items()
    }
    configuration = replace(configuration, tasks=tasks)
    (tmp_path / "federation.toml").write_bytes(format_toml(configuration))
    scenario = Scenario(
        federation=tmp_path / "federation.toml",
        data=DataSource(sites_directory=small_cohort / "sites"),
        replica_count=1,
        round_count=ROUND_COUNT,
    )
    report = await run_without_violation(scenario, tmp_path / "output")

    settings = configuration.get_settings()
    definition, initial_model = define_federation(configuration)
    datasets = load_sites(small_cohort / "sites", definition, settings)
    federation = InProcessFederation(definition, initial_model, settings=settings, datasets=datasets)
    manifests = [federation.run_round() for _ in range(ROUND_COUNT)]
    assert [manifest.model_hash for manifest in manifests] == list_model_hashes(report)
    assert any(head.lending_tasks for manifest in manifests for head in manifest.heads.values())
    assert any(head.is_converged for head in manifests[-1].heads.values())
