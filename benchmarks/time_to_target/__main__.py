"""`python -m benchmarks.time_to_target run | launch | compare | rounds | score | report`."""

import asyncio
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.time_to_target.launch import Checkout, compare_checkouts, run_machines
from benchmarks.time_to_target.machines import Machine
from benchmarks.time_to_target.plan import Plan
from benchmarks.time_to_target.profile import print_profile
from benchmarks.time_to_target.records import TARGET_FILE_NAME, read_records
from benchmarks.time_to_target.timing import Timing
from mtfed.admin.addresses import parse_addresses
from mtfed.cli.load import print_load_report
from mtfed.cli.output import print_table
from mtfed.protocol.configuration import read_toml
from mtfed.runtime.concurrency import count_usable_cpus
from mtfed.simulation.load_generator.phases import format_phases
from mtfed.simulation.load_generator.records import LoadRun
from mtfed.simulation.load_generator.report import summarize_runs
from mtfed.simulation.load_generator.workload import Workload
from mtfed.site.configuration import Policy

_FORWARDS_OPTIONS = {"allow_extra_args": True, "ignore_unknown_options": True}

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


@app.command("run")
def run_machine(
    replicas: Annotated[str, typer.Option(help="HOST:PORT of each replica, separated by commas.")],
    index: Annotated[int, typer.Option(min=0, help="This machine's index. The replicas come first.")],
    output_directory: Annotated[Path, typer.Option(help="A new directory on this machine.")],
    site_count: Annotated[int, typer.Option(min=2, help="The number of machines after the replicas.")] = 240,
    variant: str = "default",
    seed: int = 1,
    subject_count: int | None = None,
    encoder: str = "40m",
    minimum_subject_count: int = Policy().minimum_subject_count,
    round_count: Annotated[int, typer.Option(min=2)] = 25,
    crash_round_count: Annotated[
        int | None, typer.Option(help="A site crashes in each of this many first rounds. Default: all.")
    ] = None,
    leader_crash_round: Annotated[int, typer.Option(help="0 keeps the leader.")] = 4,
    restart_seconds: float = 10.0,
    target: Annotated[
        Path | None, typer.Option(help="The target.json of an earlier run on this cohort, on machine 0.")
    ] = None,
    scores_versions: Annotated[bool, typer.Option("--scores/--no-scores")] = True,
    first_scored_version: Annotated[int, typer.Option(min=1, help="Earlier versions count as misses.")] = 1,
    workload: Annotated[
        Path | None, typer.Option(help="Run the load generator's emulated sites on the site machines.")
    ] = None,
) -> None:
    """Start this on every machine, with the same options except --index. Machine 0 prints the report."""
    plan = Plan(
        replicas=parse_addresses(replicas.split(",")),
        site_count=site_count,
        variant=variant,
        seed=seed,
        subject_count=subject_count,
        encoder=encoder,
        policy=Policy(minimum_subject_count=minimum_subject_count),
        round_count=round_count,
        crash_round_count=round_count if crash_round_count is None else crash_round_count,
        leader_crash_round=leader_crash_round,
        restart_seconds=restart_seconds,
        workload=workload and read_toml(workload, Workload),
    )
    if index >= (machine_count := len(plan.replicas) + site_count):
        raise typer.BadParameter(f"--index is {index}; it must be below {machine_count}")
    machine = Machine(plan, index, output_directory.absolute())
    asyncio.run(machine.run_benchmark())
    if index == 0 and scores_versions and not workload:
        score_run(machine.results_directory, target, first_scored_version)
    elif index == 0:
        print_report(machine.results_directory)


@app.command("launch", context_settings=_FORWARDS_OPTIONS)
def launch_machines(
    context: typer.Context,
    replicas: Annotated[str, typer.Option(help="As for run.")],
    first_index: Annotated[int, typer.Option(min=0)],
    index_count: Annotated[int, typer.Option(min=1)],
    output_directory: Annotated[Path, typer.Option(help="A new directory, with a log for each index.")],
) -> None:
    """Start run for several indexes here, each site on a core of its own. Other options go to run."""
    asyncio.run(
        run_machines(
            Checkout(Path.cwd(), Path(sys.executable)),
            range(first_index, first_index + index_count),
            [f"--replicas={replicas}", *context.args],
            replica_count=len(replicas.split(",")),
            directory=output_directory.absolute(),
        )
    )


@app.command("compare", context_settings=_FORWARDS_OPTIONS)
def compare_runs(
    context: typer.Context,
    checkout: Annotated[list[Path], typer.Option(help="A checkout with its own .venv. Repeat the option.")],
    output_directory: Annotated[Path, typer.Option(help="A new directory, for each run's logs and results.")],
    site_count: Annotated[int, typer.Option(min=2)] = 24,
    repeat_count: Annotated[int, typer.Option(min=1)] = 3,
    port: Annotated[int, typer.Option(help="The first of 20 free ports.")] = 8443,
) -> None:
    """Run the checkouts alternately, with 3 replicas and all sites here. Other options go to run."""
    compare_checkouts(
        [Checkout(path.absolute(), path.absolute() / ".venv" / "bin" / "python") for path in checkout],
        context.args,
        site_count=site_count,
        repeat_count=repeat_count,
        port=port,
        directory=output_directory.absolute(),
    )


@app.command("rounds")
def count_rounds(
    cohort_directory: Path,
    target: Annotated[Path, typer.Option(help="The cohort's target.json.")],
    encoder: str = "40m",
    pace: str = "continuous",
    seed: int = 1,
    round_count: Annotated[int, typer.Option(min=1)] = 22,
    first_scored_version: Annotated[int, typer.Option(min=1)] = 5,
    process_count: int = count_usable_cpus(),
) -> None:
    """Print each version's margins over the target, from a federation in one process."""
    from benchmarks.quality.federation import Run  # Imports PyTorch.
    from benchmarks.quality.targets import Target
    from benchmarks.time_to_target.in_process import train_versions
    from benchmarks.time_to_target.scoring import describe_margins

    run = Run(
        encoder=encoder,
        seed=seed,
        round_count=round_count,
        first_scored_version=first_scored_version,
        process_count=process_count,
    )
    scores = msgspec.json.decode(target.read_bytes(), type=Target)
    curve = train_versions(run, cohort_directory, pace=pace)
    print_table(
        ["Version", "Tasks at target", "Mean margin", "Worst margin"],
        [[evaluation.version, *describe_margins(evaluation, scores)] for evaluation in curve],
    )


@app.command("score")
def score_run(
    results_directory: Path,
    target: Annotated[Path | None, typer.Option(help="As for run.")] = None,
    first_scored_version: Annotated[int, typer.Option(min=1, help="As for run.")] = 1,
) -> None:
    """Score the versions of a run with --no-scores, on any machine, and print the report."""
    from benchmarks.time_to_target.scoring import write_scores  # Imports PyTorch.

    write_scores(results_directory, target_path=target, first_version=first_scored_version)
    print_report(results_directory)


@app.command("report")
def print_report(results_directory: Path) -> None:
    """Print the report again from the results directory of machine 0."""
    timing = Timing(results_directory)
    if runs := read_records(results_directory, "shard-*.json", LoadRun):
        print_load_report(summarize_runs(runs, first_round=2))
        print(*format_phases(runs, first_round=2), sep="\n")
    else:
        timing.print_rounds()
        timing.print_round_quantiles()
        timing.print_link_classes()
        print_profile(timing)
    timing.print_replicas()
    if (results_directory / TARGET_FILE_NAME).exists():
        from benchmarks.time_to_target.scoring import print_scores  # Imports PyTorch.

        print_scores(results_directory, timing.compute_commit_seconds())


if __name__ == "__main__":
    app()
