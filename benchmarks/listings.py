"""The time of `mtfed versions` on one running replica with a long history.

python benchmarks/listings.py SITE_COUNT VERSION_COUNT

The manifests are generated, not trained: each site has 4 of 14 tasks, and is in every version.
VERSION_COUNT must be a multiple of the snapshot interval.
"""

import asyncio
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from mtfed import codec
from mtfed.admin.client import AdminClient
from mtfed.admin.provisioning import initialize_cluster
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.cluster import ReplicaAddress, ReplicaPaths
from mtfed.protocol.definition import Definition
from mtfed.protocol.manifest import SNAPSHOT_INTERVAL, IncludedUpdate, Manifest, RoundResult
from mtfed.protocol.rounds import Receipt, UpdateSummary
from mtfed.protocol.validation import ValidationSummary
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.storage import records, seed
from mtfed.storage.blobs import BlobStore
from mtfed.storage.checksums import write_hashed_file
from mtfed.storage.seed import read_seed

TASKS = [f"clinical_task_{index}" for index in range(14)]
COMMANDS = ["", "--json", "--site site-0", "--site site-0 --json"]
REPETITION_COUNT = 3
EXPIRED_PLAN_HASH = "0" * 64


def add_sites(manifest: Manifest, site_count: int) -> Manifest:
    site_tasks = {f"site-{index}": tuple((2 * TASKS)[4 * index % 14 :][:4]) for index in range(site_count)}
    receipts = [
        Receipt(
            site_id=site_id,
            round_number=1,
            digest=manifest.model_hash,
            size=1,
            public_key=bytes(32),
            signature=bytes(64),
            summary=UpdateSummary(tasks=tasks),
        )
        for site_id, tasks in site_tasks.items()
    ]
    summary = ValidationSummary(site_count=site_count, subject_count=777, coverage=1, auroc=0.8, log_loss=0.3)
    heads = {
        task: replace(
            head,
            site_weights={site_id: 0.1 for site_id, tasks in site_tasks.items() if task in tasks},
            parent_validation=summary,
        )
        for task, head in manifest.heads.items()
    }
    updates = tuple(IncludedUpdate(receipt=receipt, weight=0.1) for receipt in receipts)
    return replace(manifest, heads=heads, updates=updates)


def write_history(paths: ReplicaPaths, site_count: int, version_count: int) -> None:
    dump, blobs = read_seed(paths.seed), BlobStore(paths.blob_directory)
    current = seed.get_round(dump)
    genesis = decode(blobs.get_path(records.get_manifest_key(current.latest)).read_bytes(), Manifest)
    manifest = add_sites(genesis, site_count)
    for version in range(1, version_count + 1):
        numbers = {"version": version, "round_number": version}
        data = encode(replace(manifest, **numbers))
        record = replace(current.latest, manifest_hash=hash_bytes(data), step_hash=hash_bytes(b""), **numbers)
        for key, content in ((records.get_manifest_key(record), data), (records.get_step_key(record), b"")):
            blobs.get_path(key).parent.mkdir(exist_ok=True)
            blobs.get_path(key).write_bytes(content)
        dump.entries.update(
            records.encode_result(
                RoundResult(round_number=version, version=record, plan_hash=EXPIRED_PLAN_HASH)
            )
        )
    dump.entries[records.ROUND_KEY] = encode(replace(current, round_number=version_count, latest=record))
    definition = decode(
        blobs.get_path(records.get_definition_key(seed.get_federation(dump))).read_bytes(), Definition
    )
    model = codec.create_initial_model(definition.layout, definition.seed)
    blobs.put_blob(records.get_snapshot_key(record), codec.iterate_snapshot_parts(model))
    snapshot_path = blobs.get_path(records.get_snapshot_key(record))
    for version in range(SNAPSHOT_INTERVAL, version_count, SNAPSHOT_INTERVAL):
        blobs.get_path(records.get_snapshot_key(replace(record, round_number=version))).hardlink_to(
            snapshot_path
        )
    write_hashed_file(paths.seed, dump)


async def wait_for_replica(admin_directory: Path) -> None:
    async with AdminClient(admin_directory, timeout_seconds=600) as client:
        await client.invite_site("site-0")


def measure_commands(admin_directory: Path) -> None:
    for options in COMMANDS * REPETITION_COUNT:
        command = [sys.executable, "-m", "mtfed", "versions", *options.split()]
        start = time.monotonic()
        subprocess.run(
            [*command, "--admin-directory", admin_directory], stdout=subprocess.DEVNULL, check=True
        )
        print(f"versions {options}: {time.monotonic() - start:.1f} s", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as name, reserve_ports() as port:
        directory = Path(name)
        (directory / "features.csv").write_text("code,mean,std\nheart_rate,0,1\n")
        tasks = "".join(f'[tasks.{task}]\ntype = "binary"\n' for task in TASKS)
        (directory / "federation.toml").write_text(f'name = "listings"\nfeatures = "features.csv"\n{tasks}')
        address = ReplicaAddress(name="replica", host=HOST, port=port)
        initialize_cluster(directory / "federation.toml", directory, addresses=[address])
        write_history(ReplicaPaths(directory / "replica"), int(sys.argv[1]), int(sys.argv[2]))
        with subprocess.Popen(
            [sys.executable, "-m", "mtfed", "coordinator", "run", directory / "replica"]
        ) as replica:
            try:
                asyncio.run(wait_for_replica(directory / "admin"))
                measure_commands(directory / "admin")
            finally:
                replica.terminate()


if __name__ == "__main__":
    main()
