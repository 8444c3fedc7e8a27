"""The checks of a whole history, which run once the faults and the load have ended."""

import collections
import glob
import math
import os
import random
import re
import subprocess

from cluster import RECOVERY_TIMEOUT, SITES, get_peer, get_time, log_event, parse_json_lines, run_parallel, wait_until
from model import MARKER_PATTERN
from records import list_record_emails, list_record_files
from workload import EMAILS


class ConvergenceError(Exception):
    pass


def wait_until_healthy(cluster):
    if not wait_until(cluster.is_healthy, RECOVERY_TIMEOUT):
        raise ConvergenceError(cluster.describe_status())
    log_event("in sync; hot files:", [cluster.get_site_status(site).get("files_stored") for site in SITES])


def audit_site(model, site, envelopes, is_in_sync=True):
    """Requires site to serve the records and files. Unless is_in_sync, only the files of two_site steps."""
    failures = []

    def audit_envelope(envelope):
        if envelope.get_earliest_purge_time() < math.inf and (not is_in_sync or envelope.purged_at < math.inf) or len(failures) > 30:
            return
        timeout = 40 if len(failures) < 3 else 0
        if is_in_sync and envelope.steps and not (reply := model.read_envelope(envelope, site, timeout)).is_final:
            failures.append(("record_unavailable", envelope.id, reply))
        for file_hash in {h for step in list(envelope.steps.values()) if is_in_sync or step.is_two_site for h in step.files}:
            reply = model.download_file(file_hash, site, random.choice([None, envelope.id]), timeout)
            if reply.status != 200 and (is_in_sync or envelope.get_earliest_purge_time() == math.inf):
                failures.append(("file_unavailable", envelope.id, file_hash, reply))

    run_parallel(audit_envelope, envelopes)
    for failure in failures:
        model.report_violation(*failure)
    model.findings.coverage["site_audits"] += 1


def audit_each_site_alone(model):
    for site in SITES:
        wait_until_healthy(model.cluster)
        model.cluster.inject_faults(f"kill {get_peer(site)}")
        audit_site(model, site, list(model.envelopes.values()))
        model.cluster.inject_faults(f"start {get_peer(site)}")
    wait_until_healthy(model.cluster)


def read_final_records(model):
    """Returns the record of each envelope that is not purged, and requires that both sites agree."""
    listed = wait_until(lambda: [items] if (items := model.check_list({}, lambda e: e.steps[1].seen_at if 1 in e.steps else math.inf)) is not None else None, 60)
    model.require_condition(listed, "list_stays_incomplete")

    def read_at_both_sites(envelope):
        replies = [model.read_envelope(envelope, site, 30 if model.findings.violations["sites_differ"] < 3 else 0) for site in SITES]
        views = [{**reply.json, "home_site": None} if reply.status == 200 else reply.status for reply in replies]
        model.require_condition(views[0] == views[1] and replies[0].is_final, "sites_differ", envelope.id, replies)
        return replies[0].json if replies[0].status == 200 else None

    records = {record["id"]: record for record in run_parallel(read_at_both_sites, list(model.envelopes.values())) if record}
    model.require_condition(not listed or listed[0].keys() == records.keys(), "list_differs_from_reads", listed and list(listed[0].keys() ^ records.keys())[:3])
    model.findings.coverage["seals_verified"] += sum("seal" in record or "import_seal" in record for record in records.values())
    return records


def check_writes(model, records):
    positions = collections.defaultdict(list)
    for record in records.values():
        for step in record["steps"]:
            positions[(step.get("metadata") or {}).get("request")].append((record["id"], step["version"]))
    for write in model.writes.values():
        found, record = positions[write.marker], records.get(write.envelope_id)
        model.require_condition(len(found) <= 1 or write.bulk_send_id and write.get_step_type() == "void", "write_applied_twice", write, found)
        model.require_condition(not (found and write.refusal and not write.sites_in_doubt), "refused_write_applied", write, found)
        if write.refusal and write.refusal.status == 409 and record and not model.may_be_lost(write.refusal):
            model.require_condition(is_conflict_justified(model, write, record), "unjustified_conflict", write, record)


def is_conflict_justified(model, write, record):
    if write.refusal.code == "version_conflict":
        others = [model.writes[step["metadata"]["request"]] for step in record["steps"]]
        return write.get_replaced_file() and any(other is not write and other.get_replaced_file() == write.get_replaced_file() for other in others)
    if write.body["type"] in ("void", "view", "seal"):
        return record["status"] not in ("sent", "awaiting_seal")
    return record["status"] != "sent" or any(step["type"] == "sign" and step["party_id"] == write.body.get("party_id") for step in record["steps"])


def check_party_lists(model, records):
    for email in EMAILS:
        items = wait_until(lambda: [found] if (found := model.check_party_list(email)) is not None else None, 30)
        expected_ids = {record["id"] for record in records.values() if email in list_record_emails(record)}
        if not model.require_condition(items and items[0].keys() == expected_ids, "party_list_differs", email, items and list(items[0].keys() ^ expected_ids)[:3]):
            break
    for email, envelope_id in model.party_matches:
        is_right = envelope_id not in records or email in list_record_emails(records[envelope_id]) or model.loss_intervals
        model.require_condition(is_right, "party_list_has_other_envelope", email, envelope_id)


def check_protections(model, records):
    for envelope in model.envelopes.values():
        if envelope.purged_at == math.inf:
            continue
        for name, hold in envelope.holds.items():
            model.require_condition(hold.acknowledged_at == math.inf or hold.release_sent_at < envelope.purged_at, "purged_under_hold", envelope.id, name, hold)
        earliest_effect = max(envelope.alive_at, envelope.get_earliest_purge_time())
        for protection in model.tenant_protections:
            is_covered = envelope.status == "completed" or not protection.covers_only_completed
            is_violated = is_covered and protection.acknowledged_at < earliest_effect and envelope.purged_at < protection.release_sent_at
            model.require_condition(not is_violated, "purged_under_tenant_policy", envelope.id, earliest_effect, envelope.purged_at, protection)
    for envelope, reply in model.retained_refusals:
        protections = [p for p in [*envelope.holds.values(), *model.tenant_protections] if envelope.status == "completed" or not p.covers_only_completed]
        model.require_condition(any(p.sent_at < reply.end and p.released_at > reply.start for p in protections), "retained_without_cause", envelope.id, reply)

    def check_holds(envelope):
        reply = model.send_until_final(None, "GET", f"/v1/envelopes/{envelope.id}/holds")
        names = set(reply.json.get("holds", []))
        required = {name for name, hold in envelope.holds.items() if hold.acknowledged_at < hold.release_sent_at == math.inf}
        model.require_condition(required <= names <= {name for name, hold in envelope.holds.items() if hold.released_at == math.inf}, "holds_differ", envelope.id, reply)

    run_parallel(check_holds, [envelope for envelope in model.envelopes.values() if envelope.holds and envelope.id in records])


def check_feed(model, feed, records):
    def list_missing_ids():
        missing_steps = [record["id"] for record in records.values() if feed.versions[record["id"]] < record["version"]]
        return missing_steps + [e.id for e in model.envelopes.values() if e.purged_at < math.inf and e.id not in feed.purged_ids]

    wait_until(lambda: feed.read_page() and not list_missing_ids(), 30, interval=0.05)
    model.require_condition(not list_missing_ids(), "feed_lacks_events", len(list_missing_ids()), list_missing_ids()[:3])
    model.findings.coverage["events"] += len(feed.event_ids)


def get_tenant(model):
    tenants = parse_json_lines(model.cluster.run_with_directory("tenant", "list", "--json", is_logged=False).stdout)
    return next((tenant for tenant in tenants if tenant["tenant"] == model.tenant), {})


def check_usage(model, records):
    expected_bytes = sum(len(model.contents[h]) for h in set().union(*map(list_record_files, records.values())))

    def is_usage_right():
        tenant = get_tenant(model)
        tolerance = 0.2 * expected_bytes if tenant.get("file_bytes_estimated") else 0
        return tenant.get("envelope_count") == len(records) and abs(tenant["file_bytes"] - expected_bytes) <= tolerance

    model.require_condition(wait_until(is_usage_right, 60, interval=2), "usage_differs", len(records), expected_bytes, get_tenant(model))


def check_audit_log(model, since=0):
    """The log must have each hold and purge that began after since."""
    entries = parse_json_lines(model.cluster.run_with_directory("audit", "list", "--json", is_logged=False).stdout)
    logged = {(entry["operation"], entry["target"]) for entry in entries if entry["outcome"] != "refused" and entry.get("token_id")}
    for envelope in model.envelopes.values():
        if envelope.purged_at < math.inf and envelope.get_earliest_purge_time() > since:
            model.require_condition(("purge", envelope.id) in logged, "purge_lacks_audit_record", envelope.id)
        if any(hold.acknowledged_at < math.inf for hold in envelope.holds.values()):
            model.require_condition(("hold", envelope.id) in logged, "hold_lacks_audit_record", envelope.id)


def check_processes(cluster, findings):
    with open(f"{cluster.directory}.log") as file:
        for line in file:
            findings.require_condition("process exited" not in line, "process_exited", line)
    for path in glob.glob(f"{cluster.directory}/logs/*.log"):
        with open(path, errors="replace") as file:
            match = re.search("^(panic|fatal error): .*|.*has computed another state.*", file.read(), re.MULTILINE)
        findings.require_condition(not match, "panic_or_diverged_replica", path, match and match[0])
    for name, site in cluster.get_operator_status().items():
        findings.require_condition(not site.get("files_lost"), "files_reported_lost", name, site.get("files_lost"))
        findings.coverage["unknown_bundles"] += (site.get("archive") or {}).get("unknown_bundles", 0)


def find_markers(directory):
    """Maps each marker in the files under directory to one path."""
    result = subprocess.run(["grep", "-rasoE", "-D", "skip", MARKER_PATTERN, directory], capture_output=True, env={**os.environ, "LC_ALL": "C"})
    return {line[-22:]: line[:-23] for line in result.stdout.decode().splitlines()}


def check_erasure(model, records):
    """Once the status shows no unerased purge, no disk, archive or log may have a marker that only purged envelopes had."""
    cluster, start = model.cluster, get_time()

    def is_erased():
        sites = cluster.get_operator_status()
        return len(sites) == 2 and not any(site.get("erasure") or (site.get("archive") or {}).get("oldest_erasure_at") for site in sites.values())

    if not model.require_condition(wait_until(is_erased, RECOVERY_TIMEOUT, interval=2), "erasure_late", cluster.get_operator_status()):
        return
    live_markers = {marker for record in records.values() for h in list_record_files(record) for marker in model.file_markers[h]}
    purged_markers = {}
    for envelope in model.envelopes.values():
        if envelope.purged_at < math.inf:
            purged_markers |= dict.fromkeys(envelope.markers.union(*(model.file_markers[h] for h in envelope.list_files())) - live_markers, envelope.id)
    found = find_markers(cluster.directory)
    model.require_condition(live_markers <= found.keys(), "search_misses_live_files", len(live_markers - found.keys()))
    for marker in purged_markers.keys() & found.keys():
        model.report_violation("purged_bytes_on_disk", purged_markers[marker], marker, "record" if marker in model.writes else "file", found[marker])
    model.findings.coverage["erased_markers"] += len(purged_markers)
    log_event(f"searched for {len(purged_markers)} purged markers after {get_time() - start:.0f} s")


def audit_history(workload, audit_log_since=0):
    """Returns the final records."""
    model = workload.model
    workload.stop_load()
    wait_until_healthy(model.cluster)
    undecided = [write for write in model.writes.values() if write.path and not write.receipt and not write.refusal]
    run_parallel(lambda write: model.send_write(write, timeout=10), undecided)
    records = read_final_records(model)
    check_writes(model, records)
    check_party_lists(model, records)
    check_protections(model, records)
    check_feed(model, workload.feed, records)
    check_usage(model, records)
    check_audit_log(model, audit_log_since)
    model.findings.coverage["envelopes"] += len(model.envelopes)
    model.findings.coverage["files"] += len(model.contents)
    model.findings.coverage["hot_files_at_end"] += model.cluster.get_site_status("a").get("files_stored", 0)
    audit_each_site_alone(model)
    check_processes(model.cluster, model.findings)
    return records
