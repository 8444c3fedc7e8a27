"""Checks of scopes, quotas and tenant policies that run beside the workload."""

import datetime
import math
import secrets
import time

from audit import get_tenant
from cluster import get_time, run_parallel, wait_until
from model import Model, Protection
from workload import Workload

SCOPES = ("read", "write", "purge", "hold", "import")


def set_policy(model, *flags):
    """Repeats `tenant set` until it succeeds."""
    is_set = wait_until(lambda: model.cluster.run_with_directory("tenant", "set", model.tenant, *flags, is_logged=False).returncode == 0, 150)
    model.require_condition(is_set, "tenant_set_fails", flags)
    return is_set


def race_policy_and_purges(model, uses_retention):
    """Sets a tenant's hold or retention during a mass purge, and ends it a moment later."""
    name = secrets.token_hex(4)
    protection = Protection(get_time(), covers_only_completed=uses_retention)
    model.tenant_protections.append(protection)
    envelopes = [envelope for envelope in model.finished[-300:] if envelope.purged_at == math.inf][:16]

    def run_task(index):
        if index > 0:
            time.sleep(index * 0.02)
            model.purge_envelope(envelopes[index - 1])
        elif set_policy(model, *(["--retain", "1h"] if uses_retention else ["--hold", name])):
            protection.acknowledged_at = get_time()
            # An envelope that is readable now must survive every purge that is still in flight.
            run_parallel(model.read_envelope, [e for e in model.finished if e.get_earliest_purge_time() < e.purged_at == math.inf][-50:])

    run_parallel(run_task, range(len(envelopes) + 1), len(envelopes) + 1)
    time.sleep(2)
    run_parallel(model.purge_envelope, envelopes[:6])
    run_parallel(model.read_envelope, envelopes)
    protection.release_sent_at = get_time()
    if set_policy(model, *(["--retain", "0", "--confirm-shorter-retention"] if uses_retention else ["--release", name])):
        protection.released_at = get_time()
    model.findings.coverage["tenant_policy_races"] += 1


def check_scopes(workload):
    """Sends each kind of request with each single scope, and with a revoked token."""
    model, cluster = workload.model, workload.model.cluster
    envelope = wait_until(lambda: workload.create_envelope()[0], 60)
    path, file_hash = f"/v1/envelopes/{envelope.id}", next(iter(envelope.list_files()))
    # The writes are invalid or change nothing, so that a permitted one leaves no trace.
    requests = [
        ("GET", path, None, {"read"}), ("GET", f"{path}?consistency=session&min_version=1", None, {"read"}), ("GET", f"/v1/files/{file_hash}", None, {"read"}),
        ("GET", "/v1/envelopes?limit=1", None, {"read"}), ("GET", "/v1/events?limit=1", None, {"read"}), ("GET", f"{path}/holds", None, {"read", "hold"}),
        ("POST", "/v1/envelopes", {}, {"write"}), ("POST", "/v1/bulk-sends", {}, {"write"}), ("POST", f"{path}/actions", {}, {"write"}),
        ("PUT", f"/v1/files/{file_hash}", model.contents[file_hash], {"write", "import"}), ("DELETE", path, None, {"purge"}),
        ("PUT", f"{path}/holds/%20x", None, {"hold"}), ("DELETE", f"{path}/holds/absent", None, {"hold"}),
        ("POST", "/v1/imports", {}, {"import"}), ("POST", "/v1/imports/dry-run", {}, {"import"}), ("POST", "/v1/bulk-sends/0/void", {}, {"write"}),
        ("POST", f"/v1/files/{file_hash}/links", {}, {"read"}),
        ("GET", "/v1/admin/tenants", None, set()), ("GET", "/v1/admin/audit-records", None, set()),
    ]  # fmt: skip
    for scope in SCOPES:
        cluster.tokens[scope] = cluster.issue_token(model.tenant, scope)
        for method, request_path, body, allowed_scopes in requests:
            reply = model.send_until_final(None, method, request_path, body, tenant=scope)
            is_optional = (scope, method) == ("import", "PUT") and scope in allowed_scopes
            is_right = (reply.code == "forbidden") != (scope in allowed_scopes) or is_optional
            model.require_condition(is_right or not reply.is_final, "scope_not_enforced", scope, method, request_path, reply)
            model.findings.coverage["scope_requests"] += 1
    write = model.build_action(envelope, "view")
    model.writes[write.marker] = write
    reply = model.send_until_final(None, "POST", write.path, write.body, headers={"Idempotency-Key": write.key, "Prefer": "return=representation"}, tenant="write")
    model.require_condition("record" not in reply.json, "record_without_read_scope", reply)
    link = model.send_until_final(None, "POST", f"/v1/files/{file_hash}/links", {}, tenant="read").json["path"]
    if wait_until(lambda: cluster.run_with_directory("token", "revoke", cluster.tokens["read"], is_logged=False).returncode == 0, 60):
        for node in cluster.ports:
            for reply in (model.send_request(node, "GET", path, tenant="read"), model.send_request(node, "GET", link, tenant=None)):
                model.require_condition(reply.status != 200, "revoked_token_accepted", reply)


def start_tenant(cluster, findings, tenant):
    cluster.tokens[tenant] = cluster.issue_token(tenant, ",".join(SCOPES))
    return Workload(Model(cluster, findings, tenant))


def check_quota(cluster, findings, run_fault):
    """A tenant fills its quota, and run_fault then interrupts the cluster."""
    workload, quota_bytes, usage_lag = start_tenant(cluster, findings, "limited"), 1_000_000, 10
    model, creates = workload.model, []

    def create_document():
        document = model.generate_file(size=100_000)
        creates.append(model.build_create([document], [document]))
        model.send_write(creates[-1], timeout=60)
        return creates[-1]

    set_policy(model, "--quota-bytes", str(quota_bytes))
    for _ in range(10):
        model.require_condition(not create_document().refusal, "refused_below_quota", creates[-1].refusal)
    time.sleep(usage_lag)
    model.require_condition(create_document().refusal, "quota_not_enforced", get_tenant(model))
    run_fault()
    time.sleep(usage_lag)
    for node in cluster.ports:
        create_document()
    model.require_condition(creates[-1].refusal, "quota_not_enforced", node, get_tenant(model))
    model.require_condition(model.send_write(creates[0], timeout=60), "repeat_refused_over_quota")
    for write in [write for write in creates if write.receipt]:
        envelope = model.get_envelope(write.receipt["envelope_id"])
        signed = model.generate_file(write.files[0], 500)
        model.require_condition(model.send_write(model.build_action(envelope, "sign", [signed], [signed]), timeout=60), "signing_refused_over_quota")
        model.purge_envelope(envelope)
    model.require_condition(wait_until(lambda: create_document().receipt, 30, interval=2), "quota_not_released", get_tenant(model))
    findings.coverage["quota_refusals"] += sum(bool(write.refusal) for write in creates)


def check_retention_period(cluster, findings):
    """A completed envelope can be purged only once its period has passed, and a voided one at once."""
    workload, period = start_tenant(cluster, findings, "retaining"), 8
    model = workload.model
    set_policy(model, "--retain", f"{period}s")
    result = cluster.run_with_directory("tenant", "set", model.tenant, "--retain", "1s", is_logged=False)
    model.require_condition(result.returncode != 0, "retention_shortened_without_confirmation")
    completed, voided = wait_until(lambda: workload.finish_envelope("a"), 60), wait_until(lambda: workload.create_envelope()[0], 60)
    model.send_write(model.build_action(voided, "void"), timeout=60)
    model.require_condition(model.purge_envelope(voided).code != "retained", "voided_envelope_retained")
    completed_at = datetime.datetime.fromisoformat(model.read_envelope(completed, timeout=60).json["steps"][-1]["time"]).timestamp()
    model.require_condition(wait_until(lambda: model.purge_envelope(completed).status == 204, 60, interval=0.2), "retention_never_ends")
    model.require_condition(time.time() >= completed_at + period, "purged_in_retention_period", completed.id)
