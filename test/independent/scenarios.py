"""The scenarios. Each starts its own clusters."""

import copy
import json
import math
import os
import pathlib
import random
import shlex
import shutil
import subprocess
import threading
import time
import zipfile

from applications import ApplicationWorkload
from audit import audit_each_site_alone, audit_history, audit_site, check_erasure, check_party_lists, check_processes, get_tenant, read_final_records, wait_until_healthy
from cluster import SITES, Cluster, ObjectStore, get_time, run_parallel, stop_process, wait_until
from custody import check_quota, check_retention_period, check_scopes, race_policy_and_purges, set_policy
from faults import ARCHIVE_FAULTS, DISASTERS, MACHINE_FAULTS, MEMBER_FAULTS, Faults, replace_directory
from model import Findings, KnownStep, Model, Protection
from records import compute_hash, find_chain_error, list_record_files
from workload import FeedConsumer, Workload

CLEANUP_FLAGS = ["--file-grace-period", "2s", "--gc-interval", "500ms"]
ERASURE_FLAGS = ["--erase-within", "60s"]
EVICTION_FLAGS = ["--archive-after", "0s", *CLEANUP_FLAGS]


class Run:
    """The options and results of one scenario."""

    def __init__(self, options, directory):
        self.options, self.directory, self.findings, self.clusters = options, directory, Findings(), []
        self.generator = random.Random(options.seed)

    def start_cluster(self, name, *flags, server=None):
        self.clusters.append(Cluster(self.options.program, f"{self.directory}/{name}", *flags, server=server))
        return self.clusters[-1]

    def create_clients(self, cluster):
        model = Model(cluster, self.findings)
        return model, ApplicationWorkload(model), Faults(model, self.generator)

    def scale_duration(self, seconds):
        return seconds * self.options.duration_factor


def check_eviction(run):
    """Five replicas, with eviction at once, under every kind of fault."""
    model, workload, faults = run.create_clients(run.start_cluster("cluster", "--nodes-per-site", "7", "--shards", "12", "--replace-after", "5s", *ERASURE_FLAGS, *EVICTION_FLAGS))
    workload.start_load(10, 0.15)
    time.sleep(8)
    faults.run_episodes(run.options.faults or MACHINE_FAULTS + MEMBER_FAULTS + ARCHIVE_FAULTS + DISASTERS, run.scale_duration(400))
    check_erasure(model, audit_history(workload))


def check_declaration(run):
    """Site b is rebuilt while its archive is unmounted. Site a and its archive are then destroyed, so only b's archive has the evicted files."""
    cluster = run.start_cluster("cluster", "--nodes-per-site", "5", *EVICTION_FLAGS)
    model, workload, faults = run.create_clients(cluster)
    workload.start_load(12, 0.02)
    time.sleep(15)
    workload.stop_load()
    wait_until_healthy(cluster)
    time.sleep(8)
    archive_directory = cluster.get_archive_directory("b")
    cluster.inject_faults("wipe b")
    os.rename(archive_directory, f"{archive_directory}.unmounted")
    wait_until(lambda: faults.declare_destroyed("b"), 60)
    cluster.inject_faults("start b")
    hot_count = cluster.get_site_status("a")["files_stored"]
    model.require_condition(wait_until(lambda: cluster.get_site_status("b").get("files_stored", 0) >= hot_count, 90), "hot_files_not_fetched", cluster.describe_status())
    time.sleep(5)
    cluster.inject_faults("wipe a")
    faults.empty_archive("a")
    time.sleep(4)
    model.require_condition(not faults.declare_destroyed("a", "--retry-timeout", "6s"), "declared_without_archive")
    run_parallel(lambda file_hash: model.download_file(file_hash, "b"), list(model.contents)[:64], 32)
    replace_directory(archive_directory, f"{archive_directory}.unmounted")
    model.require_condition(wait_until(lambda: faults.declare_destroyed("a"), 90), "declaration_refused")
    audit_site(model, "b", list(model.envelopes.values()))
    cluster.inject_faults("start a")
    run.findings.faults.update(wipe_site=2, unmount_archive=1)
    workload.feed = FeedConsumer(model)
    audit_history(workload)


def check_custody(run):
    """Holds and retention race purges under faults. Then scopes, quotas and erasure are checked."""
    cluster = run.start_cluster("cluster", "--nodes-per-site", "4", "--shards", "3", *ERASURE_FLAGS, *EVICTION_FLAGS)
    model, workload, faults = run.create_clients(cluster)
    workload.task_weights = {**workload.task_weights, "import_envelope": 40}
    workload.start_load(10, 0.1)
    time.sleep(5)
    is_stopped = threading.Event()

    def race_policies():
        while not is_stopped.wait(1):
            race_policy_and_purges(model, uses_retention=len(model.tenant_protections) % 2 == 1)

    thread = threading.Thread(target=race_policies, daemon=True)
    thread.start()
    faults.run_episodes(run.options.faults or MACHINE_FAULTS, run.scale_duration(110))
    is_stopped.set()
    thread.join()
    checks = [lambda: check_scopes(workload), lambda: check_retention_period(cluster, run.findings)]
    run_parallel(lambda check: check(), [*checks, lambda: check_quota(cluster, run.findings, lambda: faults.run_episode("kill_site"))])
    workload.stop_load()
    # An import ends with its first step, so a site may have archived an attempt that a takeover then withdrew.
    imports = [write for write in model.writes.values() if write.path == "/v1/imports" and write.receipt]
    run_parallel(lambda write: model.purge_envelope(model.get_envelope(write.receipt["envelope_id"])), imports)
    check_erasure(model, audit_history(workload))


def install_launcher(path, options):
    """Replaces the program at path, which the supervisor starts as `path node --config DIRECTORY`, with one that selects each process's release."""
    os.remove(path)
    with open(path, "w") as file:
        file.write(f'#!/bin/sh\n[ -e "$3.upgraded" ] && exec {shlex.quote(options.program)} "$@"\nexec {shlex.quote(options.previous_program)} "$@"\n')
    os.chmod(path, 0o700)


def check_upgrade(run):
    """Release 0.2 is upgraded node by node under load. Its envelopes are then archived, evicted and erased."""
    server = f"{run.directory}/server"
    shutil.copy(run.options.previous_program, server)
    cluster = run.start_cluster("cluster", "--nodes-per-site", "7", "--shards", "12", *CLEANUP_FLAGS, server=server)
    install_launcher(server, run.options)
    model, workload, faults = run.create_clients(cluster)
    workload.task_weights, model.has_old_nodes = {**Workload.DEFAULT_TASKS, "list_by_party_email": 25}, True
    cluster.tokens["read"] = cluster.issue_token("demo", "read")
    workload.start_load(10, 0.1)
    time.sleep(run.scale_duration(15))
    names = ["witness", *run.generator.sample(list(cluster.ports), len(cluster.ports))]
    for index, name in enumerate(names):
        if name != "witness":
            is_safe = wait_until(lambda: cluster.run_with_directory("node", "safe-to-stop", name, is_logged=False).returncode == 0, 120)
            model.require_condition(is_safe, "never_safe_to_stop", name)
        pathlib.Path(f"{cluster.directory}/config/{name}.upgraded").touch()
        cluster.inject_faults(f"stop {name}", f"start {name}")
        run.findings.faults["upgrade_process"] += 1
        if index < len(names) - 1:
            wait_until_healthy(cluster)
        if index == len(names) // 2:
            for node in cluster.ports:
                reply = model.send_request(node, "DELETE", f"/v1/envelopes/{model.finished[0].id}", tenant="read")
                model.require_condition(reply.status in (401, 403) or not reply.is_final, "scope_not_enforced", reply)
            for episode in ("pause_site", "cut_link", "roll_back_node", "drain_site", "destroy_leading_site"):
                faults.run_episode(episode)
                check_processes(cluster, run.findings)
    model.require_condition(wait_until(lambda: "Cluster version 5\n" in cluster.describe_status(), 60), "version_stays_4", cluster.describe_status())
    faults.run_episode("kill_site")  # This interrupts the backfills, and the growth to five replicas.
    upgraded_at = get_time()
    reply = model.send_until_final(None, "PUT", f"/v1/envelopes/{model.finished[0].id}/holds/case")
    model.require_condition(reply.status == 403, "old_token_places_hold", reply)
    cluster.tokens["demo"] = cluster.issue_token("demo", "read,write,purge,hold,import")
    workload.task_weights, model.has_old_nodes = workload.DEFAULT_TASKS, False
    for site in SITES:
        os.makedirs(cluster.get_archive_directory(site))
        flags = ["--location", cluster.get_archive_directory(site), "--archive-after", "0s", "--evict"]
        model.require_condition(wait_until(lambda: cluster.run_with_cluster_file("archive", "attach", site, *flags).returncode == 0, 30), "attach_fails")
    time.sleep(10)
    for name in ("kill_site", "damage_bundles", "fail_nodes"):
        faults.run_episode(name)
    records = audit_history(workload, upgraded_at)
    # The supervisor of release 0.2 has no flag for the deadline, and the status omits purges from before version 5.
    cluster.stop_cluster()
    cluster.start_cluster(cluster.program, [*CLEANUP_FLAGS, *ERASURE_FLAGS])
    wait_until(lambda: model.purge_envelope(workload.finish_envelope("a") or model.finished[0]).status == 204, 60)
    check_erasure(model, records)


def check_restored_envelope(source, restored, envelope, backup_start):
    """Whatever clients knew of envelope at backup_start must be in the restored cluster, and nothing that the source lacks."""
    reply = restored.send_until_final(None, "GET", f"/v1/envelopes/{envelope.id}")
    known_steps, require_condition = envelope.list_steps_before(backup_start), source.require_condition
    if reply.status == 410:
        return require_condition(envelope.purged_at < math.inf, "restored_as_purged", envelope.id)
    require_condition(envelope.purged_at > backup_start, "restore_undid_purge", envelope.id, reply)
    if reply.status != 200:
        return require_condition(reply.status == 404 and not known_steps, "restore_lacks_envelope", envelope.id, reply)
    record = reply.json
    require_condition(record["version"] >= max(known_steps, default=0), "restore_lacks_steps", envelope.id, reply)
    source.observe_record(envelope, record, reply)
    restored.observe_record(restored.get_envelope(envelope.id), record, reply)
    if holds := {name for name, hold in envelope.holds.items() if hold.acknowledged_at < backup_start and hold.release_sent_at == math.inf}:
        reply = restored.send_until_final(None, "GET", f"/v1/envelopes/{envelope.id}/holds")
        require_condition(holds <= set(reply.json.get("holds", [])), "restore_lacks_hold", envelope.id, holds, reply)
    write = source.writes[record["steps"][0]["metadata"]["request"]]
    if write.path and write.receipt:
        require_condition(restored.send_write(copy.copy(write), timeout=30), "restore_lacks_key", write)
    source.findings.coverage["restored_envelopes"] += 1


def check_export(model, envelope, path):
    with zipfile.ZipFile(path) as export:
        record = json.loads(export.read("record.json"))
        file_hashes = {compute_hash(export.read(name)) for name in export.namelist() if name.startswith("files/")}
    is_known_chain = all(envelope.steps[step["version"]].hash in (None, step["hash"]) for step in record["steps"])
    model.require_condition(is_known_chain and not find_chain_error(record) and file_hashes == list_record_files(record), "export_differs", envelope.id)
    model.findings.coverage["exports_of_purged_envelopes"] += 1


def check_backup(run):
    """A backup to S3 under load and faults, with archives on S3, is restored into a cluster of another size."""
    store, cluster = ObjectStore(f"{run.directory}/s3"), run.start_cluster("source", *CLEANUP_FLAGS)
    model, workload, faults = run.create_clients(cluster)
    credentials = ["--credentials-file", store.credentials_file]
    repository = ["--repository", "s3://bucket/backup", "--key-file", f"{run.directory}/backup.key", *credentials]

    def require_success(*arguments):
        model.require_condition(wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 60, interval=2), "command_fails", arguments[:2])

    require_success("backup", "init", *repository)
    workload.start_load(10, 0.08)
    with open(f"{run.directory}/follow.log", "w") as output:
        follower = subprocess.Popen([cluster.program, "backup", "run", *repository, "--dir", cluster.directory, "--follow", "--interval", "1s"], stdout=output, stderr=output)
    try:
        time.sleep(5)
        faults.run_episode("wipe_site")
        for site in SITES:
            require_success("archive", "attach", site, "--cluster", cluster.cluster_file, "--location", f"s3://bucket/{site}", "--archive-after", "0s", "--evict", *credentials)
        faults.run_episodes(run.options.faults or MACHINE_FAULTS, run.scale_duration(70))
        workload.stop_load()  # A rotation ends the download links.
        require_success("keys", "rotate-seal-key", "--dir", cluster.directory)
        model.reload_public_keys()
        workload.start_load(10, 0.08)
        store.kill_server()
        run.findings.faults["kill_object_store"] += 1
        time.sleep(6)
        store.start_server()
        faults.run_episode("slow_nodes")
        model.require_condition(follower.poll() is None, "backup_follower_exited")
    finally:
        stop_process(follower)
    model.tenant_protections.append(Protection(get_time(), covers_only_completed=True))
    set_policy(model, "--retain", "61320h")
    backup_start = get_time()
    require_success("backup", "run", *repository, "--dir", cluster.directory)
    audit_history(workload)
    require_success("backup", "unlock", *repository)
    purged = next(envelope for envelope in model.finished if 5 < envelope.purged_at - envelope.steps.get(1, KnownStep(math.inf)).seen_at < math.inf)
    export_path = f"{run.directory}/purged.zip"
    if cluster.run_command("backup", "export", *repository, "--envelope", purged.id, "--output", export_path).returncode == 0:
        check_export(model, purged, export_path)
    require_success("backup", "prune", *repository, "--dir", cluster.directory, "--keep-purged", "0s")
    cluster.stop_cluster()
    require_success("backup", "verify", *repository)

    target = run.start_cluster("target", "--nodes-per-site", "4", "--shards", "7", *EVICTION_FLAGS)
    sealed = next(envelope for envelope in model.finished if envelope.seal and envelope.get_earliest_purge_time() == math.inf)
    require_success("backup", "restore", *repository, "--dir", target.directory, "--envelope", sealed.id)
    reply = target.send_until_final(None, "GET", f"/v1/envelopes/{sealed.id}")
    model.require_condition(sealed.seal == reply.json.get("seal"), "restore_lacks_envelope", sealed.id, reply)
    restore = ["backup", "restore", *repository, "--dir", target.directory, "--all", "--confirm-data-loss"]
    interrupted = subprocess.Popen([cluster.program, *restore], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_until(lambda: target.get_site_status("a").get("files_stored", 0) > 150 or interrupted.poll() is not None, 90, interval=0.05)
    interrupted.kill()
    interrupted.wait()
    Faults(Model(target, run.findings), run.generator).run_episode("kill_both_sites")
    require_success(*restore)
    restored = Model(target, run.findings)
    restored.contents, restored.writes = model.contents, dict(model.writes)
    run_parallel(lambda envelope: check_restored_envelope(model, restored, envelope, backup_start), list(model.envelopes.values()))
    model.require_condition(get_tenant(restored).get("retain_seconds") == 61320 * 3600, "restore_lacks_policy", get_tenant(restored))
    check_party_lists(restored, read_final_records(restored))
    audit_each_site_alone(restored)
    check_processes(target, run.findings)


def check_scale(run):
    """40 nodes per site on one machine, at a low rate."""
    model, workload, faults = run.create_clients(run.start_cluster("cluster", "--nodes-per-site", "40", "--archive-after", "0s", "--file-grace-period", "5s", "--gc-interval", "5s"))
    workload.start_load(6, 0.3)
    time.sleep(10)
    for name in run.options.faults or ("fail_nodes", "slow_nodes", "kill_site", "cut_link"):
        faults.run_episode(name)
    audit_history(workload)


SCENARIOS = {
    "eviction": check_eviction,
    "declaration": check_declaration,
    "custody": check_custody,
    "upgrade": check_upgrade,
    "backup": check_backup,
    "scale": check_scale,
}
