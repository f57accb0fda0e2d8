"""The entry points of a simulated site: the deployed site code, with the simulator's hooks."""

import asyncio
import importlib
import os
import sys
from pathlib import Path

import torch
from msgspec.structs import replace

from mtfed import codec
from mtfed.data.features.channels import compile_channel_kernel
from mtfed.model.training.path_terms import compile_path_kernel
from mtfed.protocol.base import decode, encode
from mtfed.protocol.errors import ErrorCode, MtfedError, RequestError
from mtfed.protocol.failover import Failover
from mtfed.protocol.site_api import Invitation
from mtfed.simulation.history.installations import record_installations
from mtfed.simulation.history.traffic_recorder import TrafficRecorder
from mtfed.simulation.in_process import derive_site_seed
from mtfed.simulation.processes.arguments import REVOKED_EXIT_CODE, EnrollmentArguments, SiteArguments
from mtfed.simulation.processes.control import emulate_clock, record_steps
from mtfed.simulation.processes.shared_models import share_models
from mtfed.simulation.registration import register_tasks
from mtfed.site.commands.enrollment import enroll_site
from mtfed.site.configuration import NetworkSettings, ResourceSettings
from mtfed.site.logs import configure_local_logging
from mtfed.site.loop import run_site
from mtfed.site.rounds.permitted_data import PermittedData
from mtfed.site.rounds.progress import PhaseTracker
from mtfed.site.state import SecretSeed, SiteState, encode_file
from mtfed.storage.files import write_atomically

_ENROLLMENT_TIMEOUT_SECONDS = 300.0


def prepare_fork() -> None:
    importlib.import_module("mtfed.model.training.trainer")
    torch.set_num_threads(1)
    codec.compile_kernels()
    compile_channel_kernel()
    compile_path_kernel()


def run_process(argument: bytes) -> None:
    site = decode(argument, SiteArguments)
    configure_local_logging()
    markers = decode(site.control.markers_path.read_bytes(), list[bytes])
    TrafficRecorder(site.control, markers=markers, allowed_ports=site.allowed_ports).install_hooks()
    record_installations(site.control, SiteState(site.state_directory).installed_version_path)
    progress = PhaseTracker()
    record_steps(
        site.control, training_seconds=site.training_seconds, report_progress=progress.report_progress
    )
    emulate_clock(site.control)
    if site.shares_models:
        share_models(site.control, progress.report_progress)
    try:
        asyncio.run(run_site(site.state_directory, progress=progress, has_paired_noise=True))
    except RequestError as error:
        if error.code is not ErrorCode.REVOKED:
            raise
        print(f"error: {error}", file=sys.stderr)
        os._exit(REVOKED_EXIT_CODE)


def enroll_sites(argument: bytes) -> None:
    """Enroll several sites and fill their feature caches, so that no site process imports Polars."""
    arguments = decode(argument, EnrollmentArguments)
    recorder = TrafficRecorder(arguments.sites[0][0].control, markers=(), allowed_ports=())
    recorder.install_hooks()
    for site, invitation in arguments.sites:
        try:
            _enroll_site(site, invitation, recorder, arguments)
        except (MtfedError, OSError) as error:
            print(f"site {site.control.name} (data in {site.data_directory}): {error}", file=sys.stderr)
            os._exit(1)


def _enroll_site(
    site: SiteArguments, invitation: Invitation, recorder: TrafficRecorder, arguments: EnrollmentArguments
) -> None:
    from mtfed.simulation.history.markers import insert_markers, sample_feature_markers  # Imports Polars.

    control = site.control
    marked_directory = Path(control.directory, "data")
    markers = insert_markers(Path(site.data_directory), marked_directory, seed=control.name)
    recorder.control, recorder.markers, recorder.allowed_ports = control, markers, site.allowed_ports

    async def attempt_enrollment(_url: str) -> PermittedData:
        await enroll_site(
            invitation,
            state_directory=site.state_directory,
            data_directory=marked_directory,
            policy=replace(site.policy, permitted_encoder=arguments.permitted_encoder),
            network=NetworkSettings(proxy=site.proxy_url),
            resources=ResourceSettings(device="cpu"),
        )
        return await register_tasks(site.state_directory)

    # A replica fault may be in progress. Each attempt tries all replicas itself.
    failover = Failover(invitation.urls[:1], retry_seconds=_ENROLLMENT_TIMEOUT_SECONDS)
    data = asyncio.run(failover.retry_operation(attempt_enrollment))
    seed = SecretSeed(seed=derive_site_seed(arguments.federation_seed, control.name))
    write_atomically(SiteState(site.state_directory).secret_seed_path, encode_file(seed))
    control.markers_path.write_bytes(encode(markers + sample_feature_markers(data.dataset.training)))
