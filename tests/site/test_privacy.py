"""What leaves a site, and the policy that limits it."""

import asyncio
import base64
import re
import sys
from collections import Counter
from pathlib import Path

import msgspec
import pytest

from mtfed.protocol import admin_api, site_api
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.configuration import format_toml
from mtfed.protocol.errors import ConfigurationError, FormatError
from mtfed.protocol.masking import Answer, EnvelopeContents
from mtfed.protocol.rounds import Update
from mtfed.protocol.site_api import Caller, DeclineReason, DeclineRequest, ExclusionReason
from mtfed.site.activity import read_activity
from mtfed.site.client import connect_site
from mtfed.site.commands.audit import audit_site
from mtfed.site.commands.dry_run import perform_dry_run
from mtfed.site.configuration import Policy
from mtfed.site.egress import SITE_ENDPOINTS
from mtfed.site.egress_log import FILE_NAME, EgressLog, read_records
from mtfed.site.records import RequestRecord, ResponseRecord
from tests.site.encoders import FAILURE_VARIABLE, MEDIUM_ENCODER
from tests.site.federation import wait_for_installation, wait_until, write_labels
from tests.support.commands import invoke_successfully

CONFIGURABLE = "tests.site.encoders:create_configurable"
MARKER = "MRN-004211-JANE-DOE"


def list_leaves(annotation, path):
    """Yield the path and the `msgspec.inspect` type of each scalar field."""
    if isinstance(annotation, msgspec.inspect.StructType):
        for field in annotation.fields:
            yield from list_leaves(field.type, f"{path}.{field.name}")
    elif isinstance(annotation, msgspec.inspect.UnionType):
        for member in annotation.types:
            if not isinstance(member, msgspec.inspect.NoneType):
                yield from list_leaves(member, path)
    elif isinstance(annotation, msgspec.inspect.DictType):
        yield f"{path}[task]", annotation.key_type
        yield from list_leaves(annotation.value_type, f"{path}[task]")
    elif isinstance(annotation, msgspec.inspect.TupleType):
        for item_type in annotation.item_types:
            yield from list_leaves(item_type, path)
    elif isinstance(annotation, msgspec.inspect.VarTupleType):
        yield from list_leaves(annotation.item_type, path)
    else:
        yield path, annotation


def list_outbound_fields():
    roots = [
        Caller,
        Update,
        Answer,
        EnvelopeContents,
        *(endpoint.request_type for endpoint in SITE_ENDPOINTS),
    ]
    return [leaf for root in roots for leaf in list_leaves(msgspec.inspect.type_info(root), root.__name__)]


def set_policy(site, **changes):
    configuration = site.read_configuration()
    policy = msgspec.structs.replace(configuration.policy, **changes)
    site.configuration_path.write_bytes(format_toml(msgspec.structs.replace(configuration, policy=policy)))


def list_sent_updates(federation):
    payloads = {}
    for piece in federation.list_pieces():
        payloads[piece.digest] = payloads.get(piece.digest, b"")[: piece.offset] + piece.data
    return [decode(payload, Update) for payload in payloads.values()]


def test_the_privacy_page_lists_exactly_the_fields_that_leave_a_site():
    page = (Path(__file__).parents[2] / "docs" / "privacy.md").read_text()
    first_cells = " ".join(re.findall(r"^\| ([^|]+) \|", page, flags=re.MULTILINE))
    documented = set(re.findall(r"`([A-Z]\w+\.[^`]+)`", first_cells))
    assert documented == {path for path, _ in list_outbound_fields()}
    assert all(f"`{reason}`" in page for reason in (*DeclineReason, *ExclusionReason))


def test_no_outbound_field_is_free_text():
    text_paths = {path for path, kind in list_outbound_fields() if isinstance(kind, msgspec.inspect.StrType)}
    assert all(
        path.endswith(("site_id", "[task]", "_tasks", "_minimum", "_sites", "_hash", "digest"))
        for path in text_paths
    )
    scalar_kinds = {
        "BoolType",
        "BytesType",
        "MemoryViewType",
        "StrType",
        "IntType",
        "FloatType",
        "EnumType",
        "LiteralType",
    }
    assert {type(kind).__name__ for _, kind in list_outbound_fields()} <= scalar_kinds


async def test_egress_refuses_other_endpoints_and_invalid_fields(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    exchange_count = len(federation.proxy.exchanges)
    async with connect_site(site) as client:
        with pytest.raises(ValueError, match="not an endpoint of the site API"):
            await client.call_endpoint(admin_api.REVOKE, admin_api.RevokeRequest(site_id=MARKER))
        with pytest.raises(FormatError):
            await client.call_endpoint(site_api.DECLINE, DeclineRequest(round_number=1, reason=MARKER))
    assert len(federation.proxy.exchanges) == exchange_count


@pytest.mark.parametrize("reason", [DeclineReason.TRAINING_ERROR, DeclineReason.DATA_ERROR])
async def test_an_error_that_names_a_patient_leaves_as_a_code(start_federation, monkeypatch, reason):
    federation = await start_federation(encoder=CONFIGURABLE)
    site = await federation.enroll_site()

    async def fail_once_assigned(exchange, forward):
        is_first_poll = [exchange] == federation.proxy.select_exchanges(site_api.POLL.path)
        if is_first_poll and reason == DeclineReason.TRAINING_ERROR:
            monkeypatch.setenv(FAILURE_VARIABLE, f"cannot embed patient {MARKER}")
        elif is_first_poll:
            (federation.directory / "alpha-data" / "data" / f"{MARKER}.parquet").write_text(MARKER)
        return await forward()

    federation.proxy.intercept = fail_once_assigned
    federation.start_site(site)
    declines = await wait_until(lambda: federation.proxy.select_exchanges(site_api.DECLINE.path))

    assert decode(declines[0].body, DeclineRequest).reason == reason
    assert MARKER in read_activity(site).rounds[0].detail
    for exchange in federation.proxy.exchanges:
        caller = base64.urlsafe_b64decode(exchange.headers[site_api.CALLER_HEADER])
        assert MARKER.encode() not in exchange.body + caller + f"{exchange.path}{exchange.headers}".encode()


async def test_the_policy_holds_when_the_coordinator_asks_for_more(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    set_policy(site, allowed_tasks=("sepsis",), reports_metrics=False)

    async def assign_every_task(exchange, forward):
        response = await forward()
        if exchange.path == site_api.POLL.path and response.status == 200:
            poll = msgspec.msgpack.decode(response.body)
            if poll["assignment"]:
                poll["assignment"]["directive"]["loss_weights"] = {"mortality": 1.0, "sepsis": 1.0}
            response.body = encode(poll)
        return response

    federation.proxy.intercept = assign_every_task
    federation.start_site(site)
    await federation.wait_for_version(1)

    (update,) = list_sent_updates(federation)
    assert update.tasks == ("sepsis",)
    assert (await federation.admin.get_manifest(1)).heads["sepsis"].parent_validation is None
    assert list((await federation.admin.get_status()).sites[0].label_counts) == ["sepsis"]


async def test_a_task_with_few_positives_is_left_out_with_a_reason_and_leaves_the_quorum(start_federation):
    tasks = {task: {"type": "binary"} for task in ("mortality", "sepsis")}
    federation = await start_federation(tasks=tasks, minimum_site_count=4, last_version=10**6)
    sites = [
        await federation.enroll_site(name, registers_tasks=True)
        for name in ("alpha", "beta", "gamma", "delta")
    ]
    for site in sites:
        federation.start_site(site)
    await federation.wait_for_version(1)
    await federation.stop_site(sites[0])
    write_labels(sites[0].read_configuration().data_directory, "sepsis", 20)
    federation.start_site(sites[0])

    async def get_excluded_tasks():
        return (await federation.admin.get_status()).sites[0].excluded_tasks

    assert await wait_until(get_excluded_tasks) == {"sepsis": ExclusionReason.TOO_FEW_SUBJECTS}
    assert "8 are in its smaller class" in read_activity(sites[0]).masked_only_tasks["sepsis"]
    for command in ("status", "check"):
        arguments = "site", command, "--state-directory", sites[0].directory
        output = (await asyncio.to_thread(invoke_successfully, *arguments)).output
        assert "sepsis trains only in masked rounds" in output and "left out" not in output
    later = (await federation.admin.get_latest()).version + 2
    await federation.wait_for_version(later)
    heads = [(await federation.admin.get_manifest(version)).heads["sepsis"] for version in (1, later)]
    assert [(head.quorum, "alpha" in head.site_weights) for head in heads] == [(3, True), (2, False)]


async def test_a_running_site_follows_changes_of_its_data_its_policy_and_the_tasks(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(tasks=("mortality", "delirium"))
    data_directory = site.read_configuration().data_directory
    write_labels(data_directory, "sepsis", 8)
    federation.start_site(site)
    await wait_for_installation(site, 1)

    async def train_one_round(expected_tasks, **settings):
        async def is_registered():
            return sorted((await federation.admin.get_status()).sites[0].label_counts) == expected_tasks

        await federation.apply_settings(**settings)
        await wait_until(is_registered)
        version = (await federation.admin.get_latest()).version + 1
        await federation.apply_settings(last_version=version)
        await wait_for_installation(site, version)
        assert sorted(list_sent_updates(federation)[-1].tasks) == expected_tasks

    await train_one_round(["mortality"])
    write_labels(data_directory, "sepsis", 100)
    await train_one_round(["mortality", "sepsis"])
    tasks = (await federation.admin.get_status()).settings.tasks
    await train_one_round(["delirium", "mortality", "sepsis"], tasks=tasks | {"delirium": tasks["sepsis"]})
    set_policy(site, minimum_subject_count=75)
    await train_one_round(["delirium", "mortality"])


async def test_a_custom_encoder_is_not_imported_without_permission(start_federation, monkeypatch):
    federation = await start_federation(encoder=CONFIGURABLE)
    monkeypatch.delitem(sys.modules, "tests.site.encoders")
    with pytest.raises(ConfigurationError, match="--permit-encoder"):
        await federation.enroll_site("beta", policy=Policy())
    site = await federation.enroll_site(registers_tasks=True)
    set_policy(site, permitted_encoder=MEDIUM_ENCODER)
    federation.start_site(site)

    declines = await wait_until(lambda: federation.proxy.select_exchanges(site_api.DECLINE.path))
    assert decode(declines[0].body, DeclineRequest).reason == DeclineReason.POLICY
    assert "tests.site.encoders" not in sys.modules


async def test_the_log_has_every_request_and_the_audit_finds_an_unlogged_update(start_federation):
    federation = await start_federation(last_version=2)
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_installation(site, 2)
    await federation.stop_site(site)

    requests = [record for record in read_records(site.directory) if isinstance(record, RequestRecord)]
    sent = [(exchange.path, len(exchange.body)) for exchange in federation.proxy.exchanges]
    logged = [(record.path, record.body_size) for record in requests]
    # Concurrent requests arrive in any order, and the stop may cancel one between the log and the proxy.
    responses = [record for record in read_records(site.directory) if isinstance(record, ResponseRecord)]
    answered_ids = {record.request_id for record in responses if record.outcome != "unavailable"}
    answered = [(record.path, record.body_size) for record in requests if record.request_id in answered_ids]
    assert answered and Counter(answered) <= Counter(sent) <= Counter(logged)
    # The main loop sends these one at a time, so their order is exact.
    paths = {item.path for item in (site_api.ENROLL, site_api.REGISTER_TASKS, site_api.POLL, site_api.UPLOAD)}
    sequential = [item for item in sent if item[0] in paths]
    assert [item for item in logged if item[0] in paths][: len(sequential)] == sequential
    token = decode(federation.proxy.exchanges[0].body, site_api.EnrollRequest).token
    assert requests[0].message["token"] == {"digest": hash_bytes(token), "size": 32}
    report = await audit_site(site.directory)
    assert (report.included_versions, report.discrepancies) == ((1, 2), ())

    path = site.directory / FILE_NAME
    lines = path.read_text().splitlines(keepends=True)
    path.write_text(
        "".join(line for line in lines if not ('"update"' in line and '"round_number":2' in line))
    )
    (discrepancy,) = (await audit_site(site.directory)).discrepancies
    assert re.fullmatch(
        r"version 2 lists update \w+, which is not in the egress log\. This site's key signed it.*",
        discrepancy,
    )


async def test_nothing_is_sent_while_the_log_cannot_be_written(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    exchange_count = len(federation.proxy.exchanges)
    (site.directory / FILE_NAME).unlink()
    (site.directory / FILE_NAME).mkdir()
    federation.start_site(site)
    assert FILE_NAME in await wait_until(lambda: read_activity(site).blocking_error)
    assert len(federation.proxy.exchanges) == exchange_count

    (site.directory / FILE_NAME).rmdir()
    await federation.wait_for_version(1)


async def test_a_dry_run_sends_nothing_that_derives_from_the_data(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(allowed_tasks=("sepsis",)))
    preview, payload = await perform_dry_run(site.directory)

    assert (
        list(preview.heads) == list(preview.label_counts) == list(decode(payload, Update).tasks) == ["sepsis"]
    )
    assert preview.update_size == len(payload)
    paths = [exchange.path for exchange in federation.proxy.exchanges]
    assert paths == [site_api.ENROLL.path, site_api.GET_FEDERATION.path]


@pytest.mark.parametrize("encoder", ["small", CONFIGURABLE])
async def test_a_dry_run_shows_a_value_for_every_reported_field(start_federation, encoder):
    federation = await start_federation(encoder=encoder)
    preview, _ = await perform_dry_run((await federation.enroll_site()).directory)
    report = preview.heads["sepsis"].report
    assert report["squared_error_sum"] > 0 and report["subject_count"] > 0
    assert report["validation"]["perturbed_site_count"] == 1 and report["validation"]["label_sum"] % 1 != 0


def test_the_log_is_bounded_and_survives_a_truncated_line(tmp_path):
    log = EgressLog(tmp_path, site_id="alpha", maximum_size=80_000)
    for index in range(2000):
        log.append_record(ResponseRecord, request_id=str(index), outcome="ok")
    with (tmp_path / FILE_NAME).open("ab") as file:
        file.write(b'{"event":"resp')
    log.append_record(ResponseRecord, request_id="2000", outcome="ok")

    assert 60_000 < sum(path.stat().st_size for path in tmp_path.iterdir()) < 82_000
    indexes = [int(record.request_id) for record in read_records(tmp_path)]
    assert indexes == list(range(indexes[0], 2001))
