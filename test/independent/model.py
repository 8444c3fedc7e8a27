"""Sends one tenant's requests, and checks each answer against the answers that arrived before the request began."""

import collections
import dataclasses
import json
import math
import os
import random
import secrets
import threading
import time
import urllib.parse

from cluster import SITES, get_peer, get_time, log_event
from records import OPEN_STATUSES, compute_hash, find_chain_error, find_seal_error, find_transition_error, list_step_files

MARKER_PATTERN = "zq[0-9a-f]{20}"


def generate_marker():
    """Returns a unique string that a search of the disks can find."""
    return "zq" + secrets.token_hex(10)


class Findings:
    """The violations, injected faults and coverage counts of one scenario."""

    def __init__(self):
        self.violations, self.faults, self.coverage = collections.Counter(), collections.Counter(), collections.Counter()

    def report_violation(self, name, *details):
        self.violations[name] += 1
        if self.violations[name] <= 5:
            log_event("VIOLATION", name, *details)

    def require_condition(self, condition, name, *details):
        if not condition:
            self.report_violation(name, *details)
        return condition


@dataclasses.dataclass
class Interval:
    start: float
    end: float = math.inf

    def overlaps_reply(self, reply):
        return self.start <= reply.end and reply.start <= self.end


@dataclasses.dataclass
class Protection:
    """A hold or a retention period. It may be in force from sent_at to released_at, and must be from acknowledged_at to release_sent_at."""

    sent_at: float
    covers_only_completed: bool = False
    acknowledged_at: float = math.inf
    release_sent_at: float = math.inf
    released_at: float = math.inf


@dataclasses.dataclass
class KnownStep:
    """hash is None if only an event or a list item has shown the version."""

    seen_at: float
    hash: str | None = None
    files: tuple = ()
    is_two_site: bool = False


@dataclasses.dataclass
class Write:
    """A create, an import, an action, a row of a bulk send, or a bulk void. Its step has marker as the metadata value `request`."""

    marker: str
    path: str
    body: dict
    files: list
    inline_files: list = ()
    envelope_id: str | None = None
    bulk_send_id: str | None = None
    key: str | None = dataclasses.field(default_factory=lambda: secrets.token_hex(12))
    sites_in_doubt: set = dataclasses.field(default_factory=set)
    receipt: dict | None = None
    refusal: object = None
    may_be_lost: bool = False

    def get_step_type(self):
        return "import" if self.path == "/v1/imports" else self.body.get("type", "create")

    def get_replaced_file(self):
        return self.body.get("files", [{}])[0].get("replaces")


class Envelope:
    def __init__(self, envelope_id):
        self.id, self.steps, self.holds = envelope_id, {}, {}
        self.status = self.seal = None
        self.markers = set()
        # email_times maps an address to the time from which a list by that address must have the envelope.
        self.email_times = {}
        self.purge_attempts = []
        self.alive_at, self.purged_at = 0, math.inf

    def list_steps_before(self, moment):
        return {version: step for version, step in list(self.steps.items()) if step.seen_at < moment}

    def list_files(self):
        return {file_hash for step in list(self.steps.values()) for file_hash in step.files}

    def get_earliest_purge_time(self):
        return min((attempt.start for attempt in list(self.purge_attempts)), default=math.inf)


class Model:
    def __init__(self, cluster, findings, tenant="demo"):
        self.cluster, self.findings, self.tenant = cluster, findings, tenant
        self.report_violation, self.require_condition = findings.report_violation, findings.require_condition
        self.lock = threading.RLock()
        self.contents, self.file_markers = {}, {}
        self.references = collections.defaultdict(list)
        self.writes, self.envelopes, self.finished = {}, {}, []
        self.tenant_protections, self.retained_refusals = [], []
        # A site is destroyed in each of these intervals, so only their two_site receipts are binding.
        self.loss_intervals = []
        self.has_old_nodes = False
        # party_matches has each pair of an address and an envelope id that a list has returned.
        self.party_matches = set()
        # The sites cannot exchange a message in each of these intervals.
        self.isolation_intervals = []
        self.reload_public_keys()

    def reload_public_keys(self):
        self.public_keys = {key["kid"]: key for key in self.send_until_final(None, "GET", "/v1/keys").json["keys"]}

    def send_request(self, *arguments, **options):
        return self.send_until_final(*arguments, timeout=0, **options)

    def send_until_final(self, *arguments, **options):
        reply = self.cluster.send_until_final(*arguments, **{"tenant": self.tenant, **options})
        if reply.status >= 400:
            is_valid = reply.code and reply.json.get("retryable") == (not reply.is_final) and (reply.status < 500 or reply.status == 503)
            self.require_condition(is_valid and (reply.is_final or reply.headers.get("Retry-After")), "invalid_error", arguments[:3], reply)
        return reply

    def generate_file(self, base_hash=None, size=None):
        size = size or (random.randint(1 << 20, 2 << 20) if random.random() < 0.003 else random.randint(100, 20000))
        marker = generate_marker()
        content = self.contents.get(base_hash, b"") + f"FILE:{marker}".encode() + os.urandom(size)
        file_hash = compute_hash(content)
        self.contents[file_hash], self.file_markers[file_hash] = content, self.file_markers.get(base_hash, set()) | {marker}
        return file_hash

    def may_be_lost(self, reply):
        return any(interval.overlaps_reply(reply) for interval in self.loss_intervals)

    def is_isolated(self, reply):
        return any(interval.start < reply.start and reply.end < interval.end for interval in self.isolation_intervals)

    def get_envelope(self, envelope_id):
        return self.envelopes.get(envelope_id) or self.envelopes.setdefault(envelope_id, Envelope(envelope_id))

    def find_live_reference(self, file_hash, reply):
        """Returns an envelope that lists file_hash throughout reply."""
        references = list(self.references[file_hash])
        return next((envelope for envelope, seen_at in references if seen_at < reply.start and envelope.get_earliest_purge_time() > reply.end), None)

    def observe_step(self, envelope, version, reply, step_hash=None, files=(), is_two_site=False):
        if self.may_be_lost(reply) and not is_two_site:
            return
        with self.lock:
            step = envelope.steps.setdefault(version, KnownStep(reply.end))
            if step_hash and not step.hash:
                step.hash, step.files = step_hash, tuple(files)
                for file_hash in files:
                    self.references[file_hash].append((envelope, reply.end))
            step.is_two_site |= is_two_site
        self.require_condition(step_hash in (None, step.hash), "forked_history", envelope.id, version, step, reply)

    def observe_version(self, envelope, version, reply):
        """Checks an answer that must be fresh."""
        self.require_condition(version >= max(envelope.list_steps_before(reply.start), default=0), "went_backwards", envelope.id, version, envelope.steps, reply)
        self.require_condition(envelope.purged_at > reply.start, "purge_undone", envelope.id, envelope.purged_at, reply)
        envelope.alive_at = max(envelope.alive_at, reply.start)
        self.observe_step(envelope, version, reply)

    def observe_purge(self, envelope, reply):
        self.require_condition(envelope.get_earliest_purge_time() < reply.end, "purged_without_request", envelope.id, reply)
        envelope.purged_at = min(envelope.purged_at, reply.end)

    def observe_record(self, envelope, record, reply):
        error = find_chain_error(record) or find_transition_error(record) or find_seal_error(record, self.public_keys)
        self.require_condition(record["id"] == envelope.id and not error, "invalid_record", envelope.id, error, reply)
        for step in record["steps"]:
            self.observe_step(envelope, step["version"], reply, step["hash"], list_step_files(step))
            if step["type"] == "expire":
                continue
            write = self.writes.get((step.get("metadata") or {}).get("request"))
            is_requested = write and write.envelope_id in (None, envelope.id) and list_step_files(step) == write.files
            is_requested = is_requested and (step["type"], step.get("party_id")) == (write.get_step_type(), write.body.get("party_id"))
            self.require_condition(is_requested, "step_differs_from_request", envelope.id, step, write)
            if is_requested and write.get_replaced_file():  # Each step of such an envelope has the next version of its only document.
                self.require_condition(list_step_files(record["steps"][step["version"] - 2]) == [write.get_replaced_file()], "signature_lost", envelope.id, step)
            if is_requested and step["type"] == "void" and write.bulk_send_id:
                row = self.writes[record["steps"][0]["metadata"]["request"]]
                self.require_condition(row.path is None and row.bulk_send_id in (None, write.bulk_send_id), "bulk_void_hit_other_envelope", envelope.id)
        if record.get("seal") and not self.may_be_lost(reply):
            envelope.seal = envelope.seal or record["seal"]
            self.require_condition(envelope.seal == record["seal"], "seal_changed", envelope.id, reply)

    def observe_receipt(self, write, receipt, reply):
        envelope = self.get_envelope(receipt["envelope_id"])
        is_two_site = receipt["durability"] == "two_site"
        self.findings.coverage[f"receipts_{receipt['durability']}"] += 1
        self.require_condition(not (is_two_site and self.is_isolated(reply)), "two_site_without_other_site", write, reply)
        if write.receipt and not write.may_be_lost:
            is_equal = all(receipt[name] == write.receipt[name] for name in ("envelope_id", "version", "status", "step_hash"))
            self.require_condition(is_equal, "repeat_has_another_receipt", write, reply)
        is_first = not write.receipt
        write.receipt, write.may_be_lost = receipt, self.may_be_lost(reply) and not is_two_site and (is_first or write.may_be_lost)
        self.observe_step(envelope, receipt["version"], reply, receipt["step_hash"], write.files, is_two_site)
        envelope.markers.add(write.marker)
        write.bulk_send_id = receipt.get("bulk_send_id")
        if not write.may_be_lost:
            for party in write.body.get("parties") or [write.body]:
                if party.get("email"):
                    envelope.email_times.setdefault(party["email"].lower(), reply.end)
        if receipt.get("record"):
            self.require_condition(receipt["record"]["version"] >= receipt["version"], "receipt_has_old_record", reply)
            self.observe_record(envelope, receipt.pop("record"), reply)
        if is_first and receipt["status"] not in OPEN_STATUSES:
            envelope.status = receipt["status"]
            self.finished.append(envelope)
        return envelope

    def observe_refusal(self, write, reply):
        envelope = self.envelopes.get(write.envelope_id or (write.receipt or {}).get("envelope_id"))
        if reply.status == 410:
            if envelope:
                self.observe_purge(envelope, reply)
            return
        write.refusal = reply
        if write.receipt and not write.may_be_lost:
            self.report_violation("repeat_refused", write, reply)
        elif reply.code == "file_not_found":
            is_wrong = all(file_hash in write.inline_files or self.find_live_reference(file_hash, reply) for file_hash in write.files)
            self.require_condition(not is_wrong, "referenced_file_refused", write, reply)
        elif reply.status == 404:
            self.require_condition(envelope and not envelope.list_steps_before(reply.start), "envelope_lost", write, reply)
        else:
            self.require_condition(reply.status == 409 or reply.code == "quota_exceeded" and self.tenant != "demo", "unexpected_refusal", write, reply)

    def encode_write(self, write):
        headers = {"Idempotency-Key": write.key} if write.key else {}
        if random.random() < 0.2:
            headers["Prefer"] = "return=representation"
        if not write.inline_files:
            return write.body, headers
        parts = [("request", json.dumps(write.body).encode())] + [(file_hash, self.contents[file_hash]) for file_hash in write.inline_files]
        body = b"".join(b'--boundary7\r\nContent-Disposition: form-data; name="%s"\r\n\r\n%s\r\n' % (name.encode(), content) for name, content in parts)
        return body + b"--boundary7--\r\n", {**headers, "Content-Type": "multipart/form-data; boundary=boundary7"}

    def send_write(self, write, site=None, timeout=6):
        """Repeats write until it has a final answer or timeout seconds have passed. Returns its envelope after a receipt."""
        self.writes[write.marker] = write
        deadline = get_time() + timeout
        while True:
            target = site or random.choice(SITES)
            body, headers = self.encode_write(write)
            if not write.envelope_id and get_peer(target) in write.sites_in_doubt:
                if self.has_old_nodes:
                    target = get_peer(target)
                else:
                    headers["Serafin-Tried-Other-Site"] = "strict"
            reply = self.send_request(target, "POST", write.path, body, headers=headers)
            if reply.status < 400 or reply.status == 503 and not reply.json.get("not_applied"):
                write.sites_in_doubt.add(target)
            if reply.status in (200, 201):
                return self.observe_receipt(write, reply.json, reply)
            if reply.is_final:
                return self.observe_refusal(write, reply)
            if get_time() > deadline:
                return None
            time.sleep(0.15)

    def build_create(self, files, inline_files=(), emails=("signer@example.com",), **options):
        marker = generate_marker()
        parties = [{"id": f"p{index}", "name": f"Zoë {marker}", "email": email} for index, email in enumerate(emails, 1)]
        parties.append({"id": "copy", "role": "cc", "email": f"{marker}@example.com"})
        documents = [{"name": f"{marker}.pdf", "sha256": file_hash} for file_hash in files]
        body = {"title": marker, "external_id": marker, "metadata": {"request": marker}, "parties": parties, "documents": documents, **options}
        return Write(marker, "/v1/envelopes", body, list(files), list(inline_files))

    def build_action(self, envelope, action_type, files=(), inline_files=(), party_id="p1", replaces=None, **members):
        marker = generate_marker()
        body = {"type": action_type, "metadata": {"request": marker}, **members}
        if action_type not in ("void", "seal"):
            body["party_id"] = party_id
        if files:
            body["files"] = [{"name": "signed.pdf", "sha256": file_hash, **({"replaces": replaces} if replaces else {})} for file_hash in files]
        return Write(marker, f"/v1/envelopes/{envelope.id}/actions", body, list(files), list(inline_files), envelope.id)

    def send_bulk(self, file_hash, row_count, email, site=None):
        """Returns the envelopes of the rows that got a receipt, and their bulk_send_id."""
        writes = [self.build_create([file_hash], emails=[email]) for _ in range(row_count)]
        for write in writes:
            write.path = None
            self.writes[write.marker] = write
        rows = [{name: write.body[name] for name in ("parties", "metadata", "external_id")} for write in writes]
        body = {"title": "Bulk", "documents": [{"name": "bulk.pdf", "sha256": file_hash}], "rows": rows}
        reply = self.send_until_final(site or random.choice(SITES), "POST", "/v1/bulk-sends", body, headers={"Idempotency-Key": writes[0].key}, timeout=3)
        if reply.status != 200:
            self.require_condition(not reply.is_final or reply.status == 422 and not self.find_live_reference(file_hash, reply), "bulk_send_refused", reply)
            return [], None
        receipts = [line for line in map(json.loads, reply.body.splitlines()) if "envelope_id" in line]
        return [self.observe_receipt(writes[receipt["row"]], receipt, reply) for receipt in receipts], receipts and receipts[0].get("bulk_send_id")

    def upload_file(self, file_hash, site=None):
        return self.send_until_final(site, "PUT", f"/v1/files/{file_hash}", self.contents[file_hash], timeout=5)

    def download_file(self, file_hash, site=None, hint=None, timeout=0, is_ranged=False, link=None):
        expected, headers = self.contents[file_hash], {}
        if is_ranged:
            first_index = random.randrange(len(expected))
            last_index = random.randrange(first_index, len(expected))
            expected, headers = expected[first_index : last_index + 1], {"Range": f"bytes={first_index}-{last_index}"}
        path = link or f"/v1/files/{file_hash}" + (f"?envelope={hint}" if hint else "")
        reply = self.send_until_final(site, "GET", path, headers=headers, timeout=timeout, tenant=None if link else self.tenant)
        if reply.status in (200, 206):
            self.require_condition(reply.body == expected, "wrong_bytes", file_hash, reply.node, reply.start)
        elif reply.is_final and (envelope := self.find_live_reference(file_hash, reply)):
            self.report_violation("referenced_file_not_found", file_hash, envelope.id, reply)
        return reply

    def read_envelope(self, envelope, site=None, timeout=0, min_version=None):
        """With min_version, this is a session read."""
        query = f"?consistency=session&min_version={min_version}" if min_version else ""
        reply = self.send_until_final(site, "GET", f"/v1/envelopes/{envelope.id}{query}", timeout=timeout)
        if reply.status == 200:
            if min_version:
                self.require_condition(reply.json["version"] >= min_version and envelope.purged_at > reply.start, "stale_session_read", envelope.id, reply)
            else:
                self.observe_version(envelope, reply.json["version"], reply)
            self.observe_record(envelope, reply.json, reply)
        elif reply.status == 410:
            self.observe_purge(envelope, reply)
        elif reply.is_final:
            self.require_condition(reply.status == 404 and not envelope.list_steps_before(reply.start), "envelope_lost", envelope.id, envelope.steps, reply)
        return reply

    def list_envelopes(self, filters, limit=1000, timeout=0):
        """Returns the items by id, or None if a page failed or was not complete."""
        items, cursor, is_complete = {}, {}, True
        while True:
            reply = self.send_until_final(None, "GET", "/v1/envelopes?" + urllib.parse.urlencode({**filters, **cursor, "limit": limit}), timeout=timeout)
            if reply.status != 200:
                self.require_condition(not reply.is_final or reply.status == 400 and self.has_old_nodes, "list_refused", filters, reply)
                return None
            is_complete &= reply.json["complete"]
            for item in reply.json["envelopes"]:
                self.require_condition(item["id"] not in items, "list_has_duplicate", item, reply)
                self.observe_version(self.get_envelope(item["id"]), item["version"], reply)
                items[item["id"]] = item
            if not reply.json.get("next_cursor"):
                self.findings.coverage["lists_complete" if is_complete else "lists_incomplete"] += 1
                return items if is_complete else None
            cursor = {"cursor": reply.json["next_cursor"]}

    def check_list(self, filters, get_match_time, **options):
        """get_match_time returns the time since which an envelope is known to match filters."""
        start = get_time()
        if (items := self.list_envelopes(filters, **options)) is not None:
            end = get_time()
            missing_ids = [e.id for e in list(self.envelopes.values()) if e.id not in items and get_match_time(e) < start and e.get_earliest_purge_time() > end]
            self.require_condition(not missing_ids, "complete_list_lacks_envelope", filters, f"{start:.3f}-{end:.3f}", len(missing_ids), missing_ids[:3])
        return items

    def check_party_list(self, email, **options):
        items = self.check_list({"party_email": email}, lambda envelope: envelope.email_times.get(email.lower(), math.inf), **options)
        self.party_matches.update((email.lower(), envelope_id) for envelope_id in items or ())
        self.findings.coverage["party_lists_complete"] += items is not None
        return items

    def purge_envelope(self, envelope, site=None):
        attempt = Interval(get_time())
        envelope.purge_attempts.append(attempt)
        reply = self.send_request(site, "DELETE", f"/v1/envelopes/{envelope.id}")
        self.findings.coverage[f"purge_{reply.code or reply.status}"] += 1
        if reply.status == 204:
            self.observe_purge(envelope, reply)
        elif reply.is_final:
            attempt.start = math.inf  # A refused attempt never takes effect.
            self.require_condition(envelope.purged_at > reply.start, "repeated_purge_refused", envelope.id, reply)
            self.require_condition(reply.status == 409 or not envelope.list_steps_before(reply.start), "envelope_lost", envelope.id, reply)
            if reply.code == "retained":
                envelope.alive_at = max(envelope.alive_at, reply.start)
                self.retained_refusals.append((envelope, reply))
        return reply

    def place_hold(self, envelope, site=None):
        name, hold = secrets.token_hex(4), Protection(get_time())
        envelope.holds[name] = hold
        reply = self.send_request(site, "PUT", f"/v1/envelopes/{envelope.id}/holds/{name}")
        self.findings.coverage[f"hold_{reply.status}"] += 1
        if reply.status == 204:
            hold.acknowledged_at = reply.end
            self.require_condition(not self.is_isolated(reply), "hold_without_other_site", envelope.id, reply)
        elif reply.status == 410:
            self.observe_purge(envelope, reply)
        elif reply.is_final:
            self.require_condition(not envelope.list_steps_before(reply.start), "envelope_lost", envelope.id, reply)
        return name

    def release_hold(self, envelope, name):
        hold = envelope.holds[name]
        hold.release_sent_at = min(hold.release_sent_at, get_time())
        reply = self.send_request(None, "DELETE", f"/v1/envelopes/{envelope.id}/holds/{name}")
        if reply.status == 204 and hold.acknowledged_at < reply.start:
            hold.released_at = min(hold.released_at, reply.end)
