"""The concurrent clients of a tenant, and its feed consumer."""

import collections
import datetime
import math
import random
import threading
import time
import traceback

from cluster import SITES, get_peer, run_parallel

EMAILS = [f"person{index}@example.com" for index in range(30)]


def pick_email():
    """A few addresses are far more frequent than the rest."""
    email = EMAILS[int(len(EMAILS) * random.random() ** 2)]
    return email.upper() if random.random() < 0.1 else email


class FeedConsumer:
    """Follows one chain of cursors, with each page from a random node."""

    def __init__(self, model):
        self.model, self.cursor = model, ""
        self.event_ids, self.versions, self.purged_ids = set(), collections.Counter(), set()

    def read_page(self):
        """Returns whether the feed has ended."""
        model = self.model
        reply = model.send_request(None, "GET", f"/v1/events?limit=1000&cursor={self.cursor}")
        if reply.status != 200:
            if reply.is_final and model.require_condition(model.loss_intervals, "cursor_refused", reply):
                self.__init__(model)
            return False
        for event in reply.json["events"]:
            envelope = model.get_envelope(event["envelope_id"])
            model.require_condition(event["id"] not in self.event_ids or model.loss_intervals, "event_repeated", event, reply.node, reply.start)
            self.event_ids.add(event["id"])
            if event["type"] == "duplicate":
                model.require_condition("duplicate_of" in event and event["version"] <= self.versions[envelope.id], "invalid_duplicate_event", event)
                continue
            if event["type"] == "purge":
                self.purged_ids.add(envelope.id)
                model.observe_purge(envelope, reply)
                continue
            is_import = envelope.steps and any(model.writes[marker].path == "/v1/imports" for marker in list(envelope.markers))
            model.require_condition(not is_import or event["type"] == "import", "import_has_other_event", event)
            expected_version = self.versions[envelope.id] + 1
            is_ordered = event["version"] == expected_version or model.loss_intervals and event["version"] < expected_version
            model.require_condition(is_ordered, "event_out_of_order", event, expected_version, reply.node, reply.start)
            self.versions[envelope.id] = max(self.versions[envelope.id], event["version"])
            if not model.loss_intervals:  # An event can be much older than its page.
                model.observe_step(envelope, event["version"], reply)
        self.cursor = reply.json["cursor"]
        return not reply.json["has_more"] and not reply.json["events"]


class Workload:
    """task_weights maps the name of a method to its relative frequency. Release 0.2 supports the default tasks."""

    DEFAULT_TASKS = {
        "finish_envelope": 26, "reference_old_file": 18, "send_bulk": 1.5, "download_old_file": 16, "read_old_envelope": 12,
        "race_actions": 4, "repeat_write": 5, "purge_old_envelope": 4, "list_by_external_id": 2, "read_as_other_tenant": 2, "continue_open_envelope": 4, "race_expiry": 2,
        "run_random_steps": 10,
    }  # fmt: skip

    def __init__(self, model):
        self.model, self.task_weights, self.feed = model, self.DEFAULT_TASKS, FeedConsumer(model)
        self.open_envelopes, self.threads, self.is_running = collections.deque(), [], False
        self.former_sources = collections.deque()

    def start_load(self, worker_count=12, pause=0.1):
        def repeat_task(task, task_pause):
            while self.is_running:
                try:
                    task()
                except Exception:
                    self.model.report_violation("checker_exception", traceback.format_exc())
                time.sleep(task_pause)

        self.is_running = True
        tasks = [(self.run_random_task, pause)] * worker_count + [(self.feed.read_page, 0.4)]
        self.threads = [threading.Thread(target=repeat_task, args=task, daemon=True) for task in tasks]
        for thread in self.threads:
            thread.start()

    def stop_load(self):
        self.is_running = False
        for thread in self.threads:
            thread.join()

    def run_random_task(self):
        names, weights = zip(*self.task_weights.items())
        getattr(self, random.choices(names, weights)[0] if self.model.finished else "finish_envelope")()

    def pick_finished(self):
        """The windows cover envelopes before, during and after their eviction."""
        return random.choice(self.model.finished[-random.choice([20, 80, 250, 100000]) :])

    def pick_file(self):
        for _ in range(4):
            envelope = self.pick_finished()
            if envelope.purged_at == math.inf:
                break
        return envelope, random.choice(list(envelope.list_files()) or [next(iter(self.model.contents))])

    def start_purge(self, envelope):
        timer = threading.Timer(random.choice([0, 0.01, 0.05, 0.2]) * random.random(), self.model.purge_envelope, [envelope])
        timer.start()
        return timer

    def create_envelope(self, site=None, signer_count=1, **options):
        model = self.model
        document = model.generate_file()
        emails = [pick_email()] * signer_count if random.random() < 0.3 else [pick_email() for _ in range(signer_count)]
        write = model.build_create([document], [document], emails, **options)
        return model.send_write(write, site), document

    def sign_envelope(self, envelope, document, site=None):
        signed = self.model.generate_file(document, 500)
        return self.model.send_write(self.model.build_action(envelope, "sign", [signed], [signed]), site)

    def finish_envelope(self, site=None):
        model = self.model
        envelope, document = self.create_envelope(site)
        if not envelope:
            return None
        choice = random.random()
        if choice < 0.15:
            model.send_write(model.build_action(envelope, "reassign", email=pick_email()), site)
        elif choice < 0.3:
            model.send_write(model.build_action(envelope, "view"), site)
            model.read_envelope(envelope, site)
        elif choice < 0.45 and not site:
            return self.open_envelopes.append((envelope, document))
        return self.sign_envelope(envelope, document, site)

    def continue_open_envelope(self):
        if len(self.open_envelopes) > 30:
            self.sign_envelope(*self.open_envelopes.popleft())

    def reference_old_file(self):
        """The new reference races the eviction of the file, and the purge of its first envelope."""
        model = self.model
        source, file_hash = self.pick_file()
        choice = random.random()
        timer = self.start_purge(source) if choice < 0.3 else None
        if random.random() < 0.15:
            model.upload_file(file_hash)
        if random.random() < 0.75:
            envelope = model.send_write(model.build_create([file_hash], emails=[pick_email()]))
        elif envelope := self.create_envelope(signer_count=2)[0]:
            envelope = model.send_write(model.build_action(envelope, "sign", [file_hash], party_id="p2"))
        if envelope and 0.3 < choice < 0.7:
            model.purge_envelope(source)
        elif envelope and choice > 0.7:
            self.former_sources.append(source)
        if len(self.former_sources) > 15:  # By now cleanup has had time to evict the file wrongly.
            model.purge_envelope(self.former_sources.popleft())
        if envelope and random.random() < 0.35:
            model.send_write(model.build_action(envelope, random.choice(["void", "decline"])))
        elif envelope and random.random() < 0.6:
            self.sign_envelope(envelope, file_hash)
        if timer:
            timer.join()

    def send_bulk(self):
        source, file_hash = self.pick_file()
        timer = self.start_purge(source)
        for envelope in self.model.send_bulk(file_hash, random.choice([2, 5, 15]), pick_email())[0][1:]:
            self.model.send_write(self.model.build_action(envelope, "void"), timeout=0)
        timer.join()

    def race_actions(self):
        """Both sites get conflicting actions at once, one of them twice."""
        model = self.model
        if envelope := self.create_envelope(signer_count=2)[0]:
            writes = [model.build_action(envelope, name, party_id=party) for name, party in [("sign", "p1"), ("sign", "p1"), ("sign", "p2"), ("void", None)]]
            run_parallel(lambda index: model.send_write(writes[index % 4], SITES[(index + index // 4) % 2]), range(5))
            model.read_envelope(envelope)

    def run_random_steps(self):
        """Covers rare shapes of envelopes, on which the replicas of two releases must agree too."""
        model, signer_count = self.model, random.randint(1, 4)
        options = random.choice([{}, {}, {"seal_mode": "manual"}, {"expires_at": "2020-01-01T00:00:00Z"}, {"expires_at": "2090-01-01T00:00:00.5Z"}])
        envelope, document = self.create_envelope(signer_count=signer_count, **options)
        for _ in range(random.randint(1, 6) if envelope else 0):
            action_type = random.choice(["view", "sign", "sign", "sign", "reassign", "reassign", "decline", "void"])
            members = {"email": random.choice([pick_email(), EMAILS[0]]), **random.choice([{}, {"name": "Ada"}])} if action_type == "reassign" else {}
            files = random.choice([[], [], [document], [document, document]])
            write = model.build_action(envelope, action_type, files, party_id=f"p{random.randint(1, signer_count)}", **members)
            if not model.send_write(write) or envelope.status:
                return
            if write.receipt["status"] == "awaiting_seal":
                return model.send_write(model.build_action(envelope, "seal", [document]))

    def race_expiry(self):
        expiry_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=random.uniform(0, 0.3))
        envelope, document = self.create_envelope(expires_at=expiry_time.isoformat())
        if envelope and not self.sign_envelope(envelope, document) and self.model.read_envelope(envelope).json.get("status") == "expired":
            envelope.status = "expired"
            self.model.finished.append(envelope)
            self.model.findings.coverage["expiries"] += 1

    def repeat_write(self):
        write = random.choice(list(self.model.writes.values())[-random.choice([50, 100000]) :])
        if write.receipt and write.path and not write.may_be_lost:
            self.model.send_write(write, timeout=0)

    def download_old_file(self):
        envelope, file_hash = self.pick_file()
        hint = None if self.model.has_old_nodes else random.choice([None, envelope.id, self.pick_finished().id])
        self.model.download_file(file_hash, hint=hint, is_ranged=random.random() < 0.3)

    def read_old_envelope(self):
        self.model.read_envelope(self.pick_finished())

    def read_in_session(self):
        envelope = self.pick_finished()
        self.model.read_envelope(envelope, min_version=max(list(envelope.steps), default=1))

    def purge_old_envelope(self):
        envelope, site = self.pick_finished(), random.choice(SITES)
        self.model.purge_envelope(envelope, site)
        self.model.read_envelope(envelope, get_peer(site))

    def race_hold_and_purge(self):
        model, envelope = self.model, self.pick_finished()
        timer = self.start_purge(envelope)
        time.sleep(random.random() * 0.1)
        name = model.place_hold(envelope)
        timer.join()
        model.purge_envelope(envelope)
        if random.random() < 0.5:
            model.release_hold(envelope, name)
            model.purge_envelope(envelope)

    def list_by_external_id(self):
        envelope = self.pick_finished()
        markers = [marker for marker in list(envelope.markers) if not self.model.writes[marker].envelope_id]
        if markers and 1 in envelope.steps:
            self.model.check_list({"external_id": markers[0]}, lambda other: envelope.steps[1].seen_at if other is envelope else math.inf)

    def read_as_other_tenant(self):
        envelope, file_hash = self.pick_file()
        for path in (f"/v1/envelopes/{envelope.id}", f"/v1/files/{file_hash}" + ("" if self.model.has_old_nodes else f"?envelope={envelope.id}")):
            reply = self.model.send_request(None, "GET", path, tenant="other")
            self.model.require_condition(reply.status == 404 or not reply.is_final, "other_tenant_has_access", path, reply)
