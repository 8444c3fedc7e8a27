"""The clients of the features that release 0.3 adds for applications."""

import dataclasses
import math
import random
import secrets
import time

from cluster import get_time, run_parallel
from model import Write, generate_marker
from records import OPEN_STATUSES, list_step_files
from workload import Workload, pick_email


class ApplicationWorkload(Workload):
    DEFAULT_TASKS = {
        **Workload.DEFAULT_TASKS, "race_hold_and_purge": 7, "read_in_session": 3, "sign_in_parallel": 3, "list_by_party_email": 4,
        "import_envelope": 5, "void_bulk_send": 1, "download_by_link": 5,
    }  # fmt: skip

    def sign_in_parallel(self):
        """Four signers append to one document. A sealer then races the sender's void."""
        model = self.model
        envelope = self.create_envelope(signer_count=4, seal_mode="manual")[0]

        def sign_newest_version(party_id):
            for _ in range(6):
                if (reply := model.read_envelope(envelope)).status != 200:
                    return
                newest = list_step_files(reply.json["steps"][-1])[0]
                signed = model.generate_file(newest, 200)
                write = model.build_action(envelope, "sign", [signed], [signed], party_id, replaces=newest)
                model.send_write(write)
                if not write.refusal:
                    return
                model.findings.coverage["replaces_conflicts"] += 1

        if not envelope:
            return
        run_parallel(sign_newest_version, ["p1", "p2", "p3", "p4"])
        if (record := model.read_envelope(envelope).json).get("status") == "awaiting_seal":
            newest = list_step_files(record["steps"][-1])[0]
            model.require_condition(len(model.file_markers[newest]) == 5, "signature_lost", envelope.id)
            sealed = model.generate_file(newest, 200)
            writes = [model.build_action(envelope, "seal", [sealed], [sealed], replaces=newest), model.build_action(envelope, "void")]
            run_parallel(model.send_write, writes)
            model.findings.coverage["voids_in_awaiting_seal"] += bool(writes[1].receipt)

    def list_by_party_email(self):
        self.model.check_party_list(pick_email(), limit=random.choice([20, 1000]))

    def import_envelope(self):
        model = self.model
        document = model.generate_file() if random.random() < 0.7 else self.pick_file()[1]
        write = model.build_create([document], [] if model.references[document] else [document], [pick_email()])
        status = random.choice(["completed", "completed", "voided", "expired"])
        write.body |= {"source": "OldSign", "status": status, "created_at": "2021-03-01T09:00:00Z", "ended_at": "2021-03-04T17:00:00Z"}
        write.path, write.key = "/v1/imports", None
        if model.send_write(write) and not write.may_be_lost:
            model.findings.coverage["imports"] += 1
            reply = model.send_request(None, "POST", write.path, {**write.body, "title": "Another title"}, headers={"Serafin-Tried-Other-Site": "strict"})
            model.require_condition(reply.status in (410, 422) or not reply.is_final, "changed_import_accepted", write, reply)

    def void_bulk_send(self):
        """Signers race the void. A complete answer means that no row is open, and counts each row."""
        model, row_count = self.model, random.choice([3, 12, 30])
        document = model.generate_file()
        model.upload_file(document)
        envelopes, bulk_send_id = model.send_bulk(document, row_count, pick_email())
        if not envelopes:
            return
        marker = generate_marker()
        model.writes[marker] = Write(marker, None, {"type": "void"}, [], bulk_send_id=bulk_send_id)
        path, start = f"/v1/bulk-sends/{bulk_send_id}/void", get_time()

        def send_void():
            query = ""
            while (reply := model.send_request(None, "POST", path + query, {"metadata": {"request": marker}})).json.get("next_cursor"):
                query = "?cursor=" + reply.json["next_cursor"]
            return reply

        signers = [lambda envelope=envelope: self.sign_envelope(envelope, document) for envelope in envelopes[:2]]
        reply = dataclasses.replace(run_parallel(lambda task: task(), [send_void, *signers])[0], start=start)
        if model.may_be_lost(reply) or any(not envelope.steps for envelope in envelopes):
            return
        is_purge_possible = any(envelope.get_earliest_purge_time() < math.inf for envelope in envelopes)
        model.require_condition(reply.status == 200 or not reply.is_final, "bulk_void_refused", reply)
        if reply.json.get("complete"):
            model.findings.coverage["bulk_voids_complete"] += 1
            statuses = [read.json["status"] for read in run_parallel(model.read_envelope, envelopes, 4) if read.status == 200]
            model.require_condition(not set(statuses) & set(OPEN_STATUSES), "bulk_void_left_open_row", bulk_send_id, reply)
            if len(statuses) == row_count and not is_purge_possible:
                expected = (statuses.count("voided"), statuses.count("completed"))
                model.require_condition((reply.json["voided"], reply.json["already_terminal"]) == expected, "bulk_void_miscounted", bulk_send_id, expected, reply)

    def download_by_link(self):
        model = self.model
        envelope, file_hash = self.pick_file()
        lifetime = 1 if random.random() < 0.05 else 900
        body = {"name": "lease.pdf", "lifetime_seconds": lifetime, **random.choice([{}, {"envelope_id": envelope.id}])}
        reply = model.send_request(None, "POST", f"/v1/files/{file_hash}/links", body)
        if reply.status >= 300 or not reply.is_final:
            return model.require_condition(not reply.is_final or not model.find_live_reference(file_hash, reply), "link_refused", file_hash, reply)
        path = reply.json["path"]
        model.findings.coverage["links"] += 1
        if lifetime == 1:
            time.sleep(2.2)
            return model.require_condition(model.send_request(None, "GET", path, tenant=None).status != 200, "expired_link_works", path)
        model.download_file(file_hash, is_ranged=random.random() < 0.3, link=path)
        index = random.randrange(len("/v1/downloads/"), len(path))
        altered = model.send_request(None, "GET", path[:index] + secrets.choice("ABCD") + path[index + 1 :], tenant=None)
        model.require_condition(altered.status != 200 or altered.body == model.contents[file_hash], "altered_link_serves_another_file", path, index)
        foreign = model.send_request(None, "POST", f"/v1/files/{file_hash}/links", body, tenant="other")
        model.require_condition(foreign.status >= 400 or not foreign.is_final, "other_tenant_has_access", file_hash, foreign)
