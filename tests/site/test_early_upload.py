"""A site on a slow link sends its encoder's segment before its update is complete."""

import asyncio
import dataclasses
import functools
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.wrong_labels import invert_labels
from mtfed.coordinator.rounds.prefixes import PrefixStore
from mtfed.learning.linear_path import CENTER_FIELD, GRADIENT_FIELD, RESIDUAL_FIELD
from mtfed.protocol import site_api
from mtfed.protocol.base import decode
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.rounds import Update
from mtfed.simulation.history.masks import is_unmasked, list_unmasked_segments
from mtfed.simulation.members import SiteOptions
from mtfed.simulation.network.link import Link
from mtfed.simulation.network.shaper import run_link_shaper
from mtfed.simulation.synthetic.synthesis import synthesize_cohort
from mtfed.site.client import connect_site
from mtfed.site.compute import run_computation
from mtfed.site.egress_log import read_records
from mtfed.site.link import LinkEstimator
from mtfed.site.records import RequestRecord
from mtfed.site.rounds.early_upload import EarlyUpload, send_prefix
from mtfed.site.rounds.training import WithheldTaskError
from mtfed.updates.assignments import create_assignment
from tests.cluster.test_absent_sites import list_contributors
from tests.learning.cohort import Cohort
from tests.masking.test_rounds import create_federation


def create_upload(trainer, assignment, requests, **options):
    async def call_endpoint(_url, _endpoint, request, **_):
        requests.append(request)

    egress = SimpleNamespace(
        call_endpoint=call_endpoint,
        identity=SimpleNamespace(site_id="site-0"),
        network=SimpleNamespace(urls=()),
    )
    client = SimpleNamespace(egress=egress, url="replica", link=LinkEstimator(), timeout_seconds=4)
    return EarlyUpload(
        client, trainer, assignment, upload_seconds=1, check_permission=lambda: None, **options
    )


@pytest.mark.parametrize("is_repaired", [False, True])
async def test_the_prefix_starts_the_update_unless_the_delta_has_changed_and_got_new_masks(
    tmp_path, is_repaired
):
    federation, prefixes = create_federation(tmp_path, Cohort(4000, seed=1).split_sites(5)), []
    plan, trainer = federation.open_round(), federation._trainers["site-0"]
    assignment = replace(create_assignment(plan, "site-0", seconds_remaining=100), target_seconds=1000)

    upload = create_upload(trainer, assignment, prefixes)
    result = await run_computation(
        lambda: trainer.run_round(federation.model, assignment, send_delta=upload.send_delta)
    )
    assert result.tasks == trainer.run_round(federation.model, assignment).tasks
    if is_repaired:
        result = dataclasses.replace(result, coefficients=result.coefficients / 2)
    payload, offset = upload.encode_result(result), await upload.wait_for_offset()
    (prefix,), update = (request.data for request in prefixes), decode(payload, Update)
    assert offset == (0 if is_repaired else len(prefix)) and len(prefix) > len(update.segments[""])
    assert not any(envelope in prefix for envelope in update.envelopes)
    equal_fraction = sum(map(int.__eq__, prefix, payload)) / len(prefix)
    assert equal_fraction < 0.02 if is_repaired else equal_fraction == 1


async def test_the_paths_leave_before_the_local_steps_and_change_no_value_of_any_round(tmp_path):
    federation, sent_fields = create_federation(tmp_path, Cohort(4000, seed=1).split_sites(5)), set()
    trainer = federation._trainers["site-0"]
    while RESIDUAL_FIELD not in sent_fields:
        plan, requests = federation.open_round(), []
        assignment = replace(create_assignment(plan, "site-0", seconds_remaining=100), target_seconds=1000)
        upload = create_upload(trainer, assignment, requests, path_seconds=1)
        train_model = functools.partial(
            trainer.run_round, federation.model, assignment, has_paired_noise=False
        )
        result = await run_computation(
            functools.partial(train_model, send_paths=upload.send_paths, send_delta=upload.send_delta)
        )
        expected = train_model()
        assert result.tasks == expected.tasks and np.array_equal(result.coefficients, expected.coefficients)
        payload, offset = upload.encode_result(result), await upload.wait_for_offset()
        (first, second), update = requests, decode(payload, Update)
        assert second.offset == len(first.data) and first.data + second.data == payload[:offset]
        assert second.data == update.segments[""]
        assert (update.segment_starts or {}).keys() == assignment.path_ranges.keys()
        assert all(bytes(data) in first.data for data in (update.segment_starts or {}).values())
        assert not list_unmasked_segments(update)
        sent_fields.update(*assignment.path_ranges.values())
        payloads = {site_id: federation.create_payload(plan, site_id) for site_id in list(plan.members)[1:]}
        federation.commit_round(plan, payloads | {"site-0": payload})
    assert sent_fields == {CENTER_FIELD, GRADIENT_FIELD, RESIDUAL_FIELD}


async def test_changed_path_sums_get_new_masks_before_the_delta_leaves(tmp_path):
    federation, requests = create_federation(tmp_path, Cohort(4000, seed=1).split_sites(5)), []
    federation.run_round()
    plan, trainer = federation.open_round(), federation._trainers["site-0"]
    assignment = replace(create_assignment(plan, "site-0", seconds_remaining=100), target_seconds=1000)
    upload = create_upload(trainer, assignment, requests, path_seconds=1)
    result = trainer.run_round(federation.model, assignment, send_paths=upload.send_paths)
    for task in assignment.path_ranges:
        result.tasks[task][CENTER_FIELD] /= 2
    upload.send_delta(result)
    payload, offset = upload.encode_result(result), await upload.wait_for_offset()
    first, second = requests
    assert (second.offset, second.data) == (0, payload[:offset])
    for data in decode(payload, Update).segment_starts.values():
        start = payload.index(data)
        assert not is_unmasked(
            np.frombuffer(data, "<u8") - np.frombuffer(first.data, "<u8", len(data) // 8, start)
        )


async def test_the_update_of_a_round_that_has_refused_its_prefix_is_not_sent_again(tmp_path):
    federation = create_federation(tmp_path, Cohort(4000, seed=1).split_sites(5))
    plan, trainer = federation.open_round(), federation._trainers["site-0"]
    assignment = replace(create_assignment(plan, "site-0", seconds_remaining=100), target_seconds=1000)
    upload = create_upload(trainer, assignment, [])

    async def refuse_request(*_, **__):
        raise RequestError(ErrorCode.LATE, "the round is sealed")

    upload._client.egress.call_endpoint = refuse_request
    upload.encode_result(trainer.run_round(federation.model, assignment, send_delta=upload.send_delta))
    assert await upload.wait_for_offset() is None


def test_a_label_check_after_the_delta_gives_the_same_versions_as_one_before_it(tmp_path):
    sites = Cohort(3000, seed=1).split_sites(7)
    sites["site-0"] = invert_labels(sites["site-0"], "days", is_binary=False)
    expected, actual = (create_federation(tmp_path, sites) for _ in range(2))
    trainer, repeated_rounds = actual._trainers["site-0"], []
    run_round = functools.partial(trainer.run_round, send_delta=lambda _: None)

    def answer_assignment(model, assignment, *, baselines, **options):
        try:
            result = run_round(model, assignment, baselines=(changed := dict(baselines)), **options)
        except WithheldTaskError:
            repeated_rounds.append(assignment.round_number)
            result = run_round(model, assignment, baselines=(changed := dict(baselines)), **options)
        baselines.update(changed)
        return result

    trainer.run_round = answer_assignment
    for _ in range(10):
        assert actual.run_round().model_hash == expected.run_round().model_hash
        assert actual.withheld_tasks == expected.withheld_tasks
    assert len(repeated_rounds) == 1 and "days" in actual.withheld_tasks["site-0"]


def test_a_prefix_continues_only_the_bytes_that_the_replica_has():
    store = PrefixStore()
    store.store_prefix("site", 1, b"abc")
    for _ in range(2):
        store.store_prefix("site", 1, b"de", offset=3)
    assert store.take_prefix("site", 1, 5) == b"abcde"
    with pytest.raises(RequestError, match="offset 3 is beyond"):
        store.store_prefix("site", 1, b"de", offset=3)


async def test_a_replica_completes_the_update_from_its_prefix(start_cluster, small_cohort, tmp_path):
    cluster = await start_cluster(replica_count=3, minimum_site_count=5, last_version=3)
    synthesize_cohort(tmp_path / "large", site_count=10, subject_count=12_000, includes_test_set=False)
    large = max((tmp_path / "large" / "sites").iterdir(), key=measure_size)
    others = sorted((small_cohort / "sites").iterdir(), key=measure_size)[-4:]
    link = Link(uplink_kilobits_per_second=1000, downlink_kilobits_per_second=1000)
    async with run_link_shaper({"slow": link}) as shaper:
        slow = SiteOptions(data_directory=large, proxy_url=shaper.proxy_urls["slow"])
        await cluster.add_sites({"slow": slow} | {path.name: path for path in others})
        await cluster.wait_for_version(3)
    assert "slow" in await list_contributors(cluster, 3)
    round_number = (await cluster.admin.get_manifest(3)).round_number
    *prefixes, piece = (
        record
        for record in read_records(cluster.sites["slow"].state.directory)
        if isinstance(record, RequestRecord)
        and record.path in (site_api.UPLOAD_PREFIX.path, site_api.UPLOAD.path)
        and record.message["round_number"] == round_number
    )
    assert ({prefix.path for prefix in prefixes}, piece.path) == (
        {site_api.UPLOAD_PREFIX.path},
        site_api.UPLOAD.path,
    )
    prefix_size = sum(prefix.message["data"]["size"] for prefix in prefixes)
    assert prefix_size == piece.message["offset"] > 2 * piece.message["data"]["size"]


def measure_size(directory):
    return sum(path.stat().st_size for path in directory.rglob("*.parquet"))


async def test_a_site_leaves_a_replica_that_does_not_answer_its_prefix(start_federation):
    federation = await start_federation()
    state = await federation.enroll_site()
    federation.proxy.intercept = lambda exchange, forward: (
        asyncio.Event().wait() if exchange.path == site_api.UPLOAD_PREFIX.path else forward()
    )
    async with connect_site(state) as client:
        silent_url, client.timeout_seconds = client.url, 0.1
        assert await send_prefix(client, 1, b"prefix") is None
        assert client.url != silent_url
