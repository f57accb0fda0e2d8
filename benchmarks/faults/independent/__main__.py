"""Records what real sites send and receive while processes fail, and judges that against the promises.

    python -m benchmarks.faults.independent run DIRECTORY     # On one Linux machine, as root.
    python -m benchmarks.faults.independent judge DIRECTORY/record --forgeries

On several machines, `prepare` writes a directory that each of them needs. They run `mtfed coordinator run`,
`sites` or `observe`, and the operator causes the faults. journal/independent-fault-check.md has the rules.
"""

import argparse
import os
import signal
import sys
import time
from dataclasses import replace
from pathlib import Path

from benchmarks.faults.independent.deployment import TAG, Deployment, format_site_name
from benchmarks.faults.independent.feature_episodes import FeatureInjector
from benchmarks.faults.independent.feature_judge import FeatureJudge
from benchmarks.faults.independent.forgeries import judge_forgeries
from benchmarks.faults.independent.network import Network
from benchmarks.faults.independent.observer import Observer
from benchmarks.faults.independent.processes import Service, Supervisor, wait_until
from benchmarks.faults.independent.records import EventLog, read_record
from benchmarks.faults.independent.scoring import SERVER_ADDRESS, ScoringClient

_REPLICAS = ("replica-1", "replica-2", "replica-3")
_SITE_NICENESS = 10


def create_deployment(arguments: argparse.Namespace, record_directory: Path, client: str) -> Deployment:
    supervisor = Supervisor(EventLog(record_directory, client))
    return Deployment(supervisor, arguments.directory.resolve(), arguments.site_count, arguments.seed)


def create_site_service(site: str, *, state_directory: Path, record_directory: Path) -> Service:
    arguments = ["site", "run", "--state-directory", state_directory / site]
    return Service(arguments, record_directory / f"{site}.log", record_directory, niceness=_SITE_NICENESS)


def run_on_one_machine(arguments: argparse.Namespace) -> int:
    if not arguments.is_isolated:  # The shell is process 1, and reaps the children of killed replicas.
        command = [
            "unshare",
            "--net",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            "sh",
            "-c",
            '"$@"; exit',
            "sh",
        ]
        os.execvp(command[0], [*command, *sys.orig_argv, "--is-isolated"])
    directory = arguments.directory.resolve()
    (breakpoint_directory := directory / "breakpoints").mkdir(parents=True)
    deployment = create_deployment(arguments, record_directory := directory / "record", "operator")
    supervisor, regions = deployment.supervisor, deployment.regions
    network = Network([*_REPLICAS, *sorted(set(regions.values()))])
    addresses = [f"{network.addresses[name]}:8443" for name in _REPLICAS]
    deployment.create_cluster(addresses, thread_count=arguments.thread_count, step_count=arguments.step_count)
    services = {
        **{
            name: Service(
                ["coordinator", "run", directory / "cluster" / name], record_directory / f"{name}.log"
            )
            for name in _REPLICAS
        },
        **{
            site: create_site_service(
                site, state_directory=directory / "sites", record_directory=record_directory
            )
            for site in regions
        },
    }
    for name, service in services.items():
        namespace_path = network.namespace_paths[regions.get(name, name)]
        supervisor.services[name] = replace(
            service, namespace_path=namespace_path, breakpoint_directory=breakpoint_directory
        )
    observer = Observer(deployment)
    injector = FeatureInjector(deployment, observer, network)
    episodes = injector.list_episodes()
    names = arguments.episodes or [
        "rare-sites-training",  # Here it hits the first cycle, and later a challenger.
        *injector.generator.sample([*episodes, "idle"], len(episodes) + 1),
    ]
    episodes |= {"idle": injector.wake_idle_federation, "majority-rollback": injector.roll_back_all_disks}
    try:
        selected_episodes = [episodes[name] for name in names]
        supervisor.start_services(*_REPLICAS)
        deployment.enroll_sites(directory / "sites", range(arguments.site_count))
        site, site_directory = deployment.serving_site, directory / "sites"
        supervisor.services["server"] = Service(
            [
                "serve",
                "--tag",
                TAG,
                "--shared",
                "--listen",
                SERVER_ADDRESS,
                "--state-directory",
                site_directory / site,
            ],
            record_directory / "server.log",
        )
        supervisor.start_services(*regions, "server")
        client = ScoringClient(supervisor.log, site_directory / "cohort" / "sites" / site)
        observer.wait_for_versions(2, 600)
        for run_episode in selected_episodes:
            run_episode()
            injector.recover_federation()
        observer.record_final_state()
        wait_until(lambda: client.version == observer.tagged_version, 120)
        client.stop_requests()
        deployment.audit_sites(site_directory, list(regions))
    finally:
        supervisor.kill_services(*supervisor.services)
    supervisor.record_tracebacks()
    return print_verdict([record_directory])


def prepare_machines(arguments: argparse.Namespace) -> int:
    deployment = create_deployment(arguments, arguments.directory, "preparation")
    deployment.create_cluster(
        arguments.replica, thread_count=arguments.thread_count, step_count=arguments.step_count
    )
    return 0


def run_sites(arguments: argparse.Namespace) -> int:
    """Run until SIGTERM, and then audit. After a crash of the machine, the same command continues."""
    indexes, state_directory = range(*arguments.range), arguments.state_directory.resolve()
    deployment = create_deployment(arguments, arguments.record_directory, f"machine-{indexes[0]}")
    if not state_directory.exists():
        deployment.enroll_sites(state_directory, indexes)
        os.sync()  # The cohort stands for a hospital's data, which a power loss does not affect.
    supervisor = deployment.supervisor
    for site in map(format_site_name, indexes):
        supervisor.services[site] = create_site_service(
            site, state_directory=state_directory, record_directory=arguments.record_directory.resolve()
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        supervisor.start_services(*supervisor.services)
        time.sleep(10**9)
    finally:
        supervisor.kill_services(*supervisor.services)
        supervisor.record_tracebacks()
        deployment.audit_sites(state_directory, list(supervisor.services))
    return 0


def observe_federation(arguments: argparse.Namespace) -> int:
    """Observe until SIGTERM, and then record the final state."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    observer = Observer(create_deployment(arguments, arguments.record_directory, "observer"))
    signal.sigwait([signal.SIGTERM])
    observer.record_final_state()
    return 0


def print_verdict(
    directories: list[Path], *, clock_error_seconds: float = 0, has_forgeries: bool = False
) -> int:
    record = read_record(directories)
    judge = FeatureJudge(record, clock_error_seconds=clock_error_seconds)
    judge.check_promises()
    print(judge.format_report(), flush=True)
    outcomes = dict(judge_forgeries(record)) if has_forgeries else {}
    for name, outcome in outcomes.items():
        print(f"forgery {outcome}: {name}")
    return int(bool(judge.violations) or "MISSED" in outcomes.values())


def judge_record(arguments: argparse.Namespace) -> int:
    return print_verdict(
        arguments.directories,
        clock_error_seconds=arguments.clock_error_seconds,
        has_forgeries=arguments.forgeries,
    )


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    subparsers = parser.add_subparsers(required=True)
    functions = {
        "run": run_on_one_machine,
        "prepare": prepare_machines,
        "sites": run_sites,
        "observe": observe_federation,
        "judge": judge_record,
    }
    commands = {
        name: subparsers.add_parser(name, description=function.__doc__)
        for name, function in functions.items()
    }
    for name, command in commands.items():
        command.set_defaults(function=functions[name])
        if name != "judge":
            command.add_argument("directory", type=Path)
            command.add_argument("--site-count", type=int, default=240)
            command.add_argument("--seed", type=int, default=1)
        if name in ("run", "prepare"):
            command.add_argument("--thread-count", type=int, default=4, help="of each replica")
            command.add_argument(
                "--step-count", type=int, help="fewer local steps than the default save CPU time"
            )
        if name in ("sites", "observe"):
            command.add_argument(
                "--record-directory", type=Path, required=True, help="it must survive the faults"
            )
    commands["run"].add_argument(
        "--episodes", nargs="+", help="the default is each once; `majority-rollback` must be reported"
    )
    commands["run"].add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    commands["prepare"].add_argument("--replica", action="append", required=True, metavar="HOST:PORT")
    commands["sites"].add_argument("--range", type=int, nargs=2, required=True, metavar=("START", "STOP"))
    commands["sites"].add_argument("--state-directory", type=Path, required=True)
    commands["judge"].add_argument("directories", type=Path, nargs="+")
    commands["judge"].add_argument("--clock-error-seconds", type=float, default=0)
    commands["judge"].add_argument(
        "--forgeries", action="store_true", help="also judge edits that break the promises"
    )
    return parser


if __name__ == "__main__":
    for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS", "POLARS_MAX_THREADS"):
        os.environ[variable] = "1"
    os.environ["NO_PROXY"] = os.environ["no_proxy"] = "*"
    parsed_arguments = create_parser().parse_args()
    sys.exit(parsed_arguments.function(parsed_arguments))
