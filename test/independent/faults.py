"""Fault episodes. Each takes a site, and ends its own faults."""

import contextlib
import glob
import os
import secrets
import shutil
import subprocess
import time

from audit import audit_site, wait_until_healthy
from cluster import SITES, get_peer, get_time, log_event, wait_until
from model import Interval

MACHINE_FAULTS = ["fail_nodes", "slow_nodes", "kill_site", "pause_site", "cut_link", "kill_both_sites", "kill_witness", "drain_site"]
MEMBER_FAULTS = ["replace_node", "roll_back_node"]
ARCHIVE_FAULTS = ["unmount_archive", "damage_bundles", "restore_archive", "replace_archive", "damage_both_archives"]
DISASTERS = ["wipe_site", "destroy_leading_site"]


def replace_directory(directory, source):
    """A node may create directory again between the two renames."""
    while os.path.exists(source):
        former = f"{directory}.{secrets.token_hex(4)}"
        with contextlib.suppress(OSError):
            os.rename(directory, former)
        with contextlib.suppress(OSError):
            os.rename(source, directory)
        shutil.rmtree(former, ignore_errors=True)


class Faults:
    def __init__(self, model, generator):
        self.model, self.cluster, self.generator = model, model.cluster, generator
        self.inject_faults = self.cluster.inject_faults

    def run_episode(self, name, site=None):
        site = site or self.generator.choice(SITES)
        log_event("episode", name, site)
        self.model.findings.faults[name] += 1
        getattr(self, name)(site)
        wait_until_healthy(self.cluster)
        self.sleep_randomly(1, 4)

    def run_episodes(self, names, duration):
        """Runs names in random order, again and again, for duration seconds."""
        deadline, queue = get_time() + duration, []
        while get_time() < deadline:
            queue = queue or self.generator.sample(names, len(names))
            self.run_episode(queue.pop())

    def sleep_randomly(self, minimum=1, maximum=6):
        time.sleep(self.generator.uniform(minimum, maximum))

    def pick_node(self, site):
        return self.generator.choice(self.cluster.list_nodes(site))

    def audit_recent_files(self, site):
        audit_site(self.model, site, list(self.model.envelopes.values())[-200:], is_in_sync=False)

    @contextlib.contextmanager
    def record_isolation(self):
        """The body runs while the sites are certainly apart. The margin lets the messages in transit arrive."""
        interval = Interval(get_time() + 1)
        self.model.isolation_intervals.append(interval)
        yield
        interval.end = get_time()

    def fail_nodes(self, site):
        """Fails as many nodes as a site must tolerate, and pauses one at the other site."""
        nodes = self.cluster.list_nodes(site)
        actions = {node: self.generator.choice(["kill", "pause", "wipe"]) for node in self.generator.sample(nodes, 2 if len(nodes) >= 7 else 1)}
        actions[self.pick_node(get_peer(site))] = "pause"
        self.inject_faults(*(f"{action} {node}" for node, action in actions.items()))
        self.sleep_randomly(2, 8)
        self.inject_faults(*(f"{'resume' if action == 'pause' else 'start'} {node}" for node, action in actions.items()))

    def slow_nodes(self, site):
        for node in (self.pick_node(site), self.pick_node(get_peer(site))):
            self.inject_faults(f"slow {node} " + self.generator.choice(["--delay 150ms", "--cpu-share 0.2 --cpu-period 500ms", "--delay 40ms --bandwidth-mbit 5"]))
        self.sleep_randomly(7, 12)
        self.inject_faults("heal")

    def kill_site(self, site):
        if self.generator.random() < 0.5:
            self.inject_faults("hold bulk")
            self.sleep_randomly(1, 3)
        self.inject_faults(f"kill {site}", "heal")
        with self.record_isolation():
            self.audit_recent_files(get_peer(site))
            self.sleep_randomly()
        self.inject_faults(f"start {site}")

    def pause_site(self, site):
        self.inject_faults(f"pause {site}")
        self.sleep_randomly(3, 12)
        self.inject_faults(f"resume {site}")

    def cut_link(self, site):
        """The site is killed during the catch-up."""
        self.inject_faults(f"cut {site} {get_peer(site)}" + self.generator.choice(["", "", " --one-way"]))
        if self.generator.random() < 0.4:
            self.inject_faults(f"cut {site} witness")
        with self.record_isolation():
            self.sleep_randomly(4, 9)
        self.inject_faults("heal")
        self.sleep_randomly(0, 2)
        self.kill_site(site)

    def kill_both_sites(self, site):
        self.inject_faults("kill a", "kill b", f"start {site}")
        self.sleep_randomly(0, 2)
        self.inject_faults(f"start {get_peer(site)}")

    def kill_witness(self, site):
        self.inject_faults("kill witness")
        self.fail_nodes(site)
        self.inject_faults("start witness")
        time.sleep(3)

    def drain_site(self, site):
        self.cluster.run_with_cluster_file("site", "drain", site)
        self.sleep_randomly()
        wait_until(lambda: self.cluster.run_with_cluster_file("site", "resume", site).returncode == 0, 60)

    def replace_node(self, site):
        self.cluster.run_with_directory("node", "add", site, is_logged=False)
        node = self.pick_node(site)
        self.model.require_condition(self.cluster.run_with_directory("node", "decommission", node).returncode == 0, "decommission_fails", node)
        self.cluster.reload_ports()
        if node not in self.cluster.ports:  # Erasure leaves its disk to the operator.
            shutil.rmtree(f"{self.cluster.directory}/data/{node}")

    def roll_back_node(self, site):
        node = self.pick_node(site)
        directory = f"{self.cluster.directory}/data/{node}"
        self.inject_faults(f"kill {node}")
        subprocess.run(["cp", "-a", directory, f"{directory}.copy"], check=True)
        self.inject_faults(f"start {node}")
        wait_until_healthy(self.cluster)
        self.sleep_randomly(4, 8)
        self.inject_faults(f"kill {node}")
        replace_directory(directory, f"{directory}.copy")
        self.inject_faults(f"start {node}")

    def scrub_archive(self, site):
        def is_repaired():
            archive = self.cluster.get_operator_status().get(site, {}).get("archive")
            return archive and not archive.get("damaged_bundles") and not archive.get("backfilling_shards")

        result = self.cluster.run_with_cluster_file("archive", "audit", site, "--scrub")
        self.model.require_condition(result.returncode == 0 and wait_until(is_repaired, 120, interval=1), "archive_not_repaired", self.cluster.describe_status())

    def unmount_archive(self, site):
        directories = [self.cluster.get_archive_directory(name) for name in self.generator.choice([[site], SITES])]
        for directory in directories:
            os.rename(directory, f"{directory}.unmounted")
            os.makedirs(directory, exist_ok=True)
        self.generator.choice([self.fail_nodes, self.slow_nodes])(site)
        for directory in directories:
            replace_directory(directory, f"{directory}.unmounted")

    def damage_bundles(self, site):
        self.damage_selected_bundles(site, "012")
        self.sleep_randomly()
        self.scrub_archive(site)

    def damage_both_archives(self, site):
        """Each archive loses the bundles of other envelopes. A file that two envelopes list stays hot, or is in both their bundles."""
        self.damage_selected_bundles(site, "012")
        self.damage_selected_bundles(get_peer(site), "345")
        self.sleep_randomly()
        for name in SITES:
            self.scrub_archive(name)

    def damage_selected_bundles(self, site, last_digits):
        """Selects the envelopes whose key ends in one of last_digits."""
        for path in glob.glob(f"{self.cluster.get_archive_directory(site)}/*/*[{last_digits}]/*-*-{'[0-9a-f]' * 64}"):
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                offset, damage = self.generator.randrange(os.path.getsize(path)), self.generator.choice(["delete", "truncate", "flip"])
                if damage == "delete":
                    os.remove(path)
                elif damage == "truncate":
                    file.truncate(offset)
                else:
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 4]), offset)
                self.model.findings.coverage["damaged_bundles"] += 1

    def restore_archive(self, site):
        directory = self.cluster.get_archive_directory(site)
        subprocess.run(["cp", "-a", directory, f"{directory}.copy"], capture_output=True)
        self.sleep_randomly(6, 9)
        replace_directory(directory, f"{directory}.copy")
        self.sleep_randomly()
        self.scrub_archive(site)

    def replace_archive(self, site):
        directory = self.cluster.get_archive_directory(site)
        self.empty_archive(site)
        self.sleep_randomly()
        wait_until(lambda: self.cluster.run_with_cluster_file("archive", "attach", site, "--location", directory, "--replace").returncode == 0, 30)
        self.scrub_archive(site)

    @contextlib.contextmanager
    def allow_single_site_loss(self):
        interval = Interval(get_time())
        self.model.loss_intervals.append(interval)
        wait_until_healthy(self.cluster)
        yield
        wait_until_healthy(self.cluster)
        for site in SITES:
            self.cluster.run_with_cluster_file("site", "acknowledge-loss", site)
        interval.end = get_time()

    def empty_archive(self, site):
        log_event("the archive of site", site, "is emptied")
        directory = self.cluster.get_archive_directory(site)
        os.mkdir(f"{directory}.empty")
        replace_directory(directory, f"{directory}.empty")

    def declare_destroyed(self, site, *flags):
        return self.cluster.run_with_cluster_file("site", "declare-destroyed", site, "--confirm-data-loss", *flags).returncode == 0

    def rebuild_site(self, site):
        self.inject_faults(f"wipe {site}", "heal")
        if self.generator.random() < 0.5 and os.path.isdir(self.cluster.get_archive_directory(site)):
            self.empty_archive(site)
        self.sleep_randomly(3, 5)
        self.model.require_condition(wait_until(lambda: self.declare_destroyed(site), 60), "declaration_refused")
        self.audit_recent_files(get_peer(site))
        self.inject_faults(f"start {site}")

    def wipe_site(self, site):
        with self.allow_single_site_loss():
            self.rebuild_site(site)

    def destroy_leading_site(self, site):
        """The survivor has the site's records of a link cut, but not their files."""
        with self.allow_single_site_loss():
            self.inject_faults("cut a b")
            self.sleep_randomly(4, 7)
            self.inject_faults("heal", "hold bulk")
            self.sleep_randomly(2, 5)
            self.rebuild_site(site)
