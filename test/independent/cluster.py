"""Controls a `serafin dev` cluster and a MinIO server, and records each HTTP request to the cluster."""

import atexit
import collections
import concurrent.futures
import dataclasses
import functools
import http.client
import json
import os
import random
import socket
import subprocess
import threading
import time

SITES = ("a", "b")
REQUEST_TIMEOUT = 10
RECOVERY_TIMEOUT = 150
get_time = time.monotonic


def get_peer(site):
    return "b" if site == "a" else "a"


def log_event(*parts):
    print(time.strftime("%H:%M:%S"), *parts, flush=True)


def run_parallel(function, items, worker_count=16):
    with concurrent.futures.ThreadPoolExecutor(worker_count) as pool:
        return list(pool.map(function, items))


def wait_until(condition, timeout, interval=0.3):
    """Returns the first true result of condition, or its last result after timeout seconds."""
    deadline = get_time() + timeout
    while not (result := condition()) and get_time() < deadline:
        time.sleep(interval)
    return result


def parse_json_lines(text):
    return [json.loads(line) for line in text.splitlines() if line.strip()]


def stop_process(process):
    if process.poll() is None:
        process.terminate()
        process.wait()


@dataclasses.dataclass(repr=False)
class Reply:
    """One attempt. status is 0 if no complete response arrived."""

    node: str
    status: int
    body: bytes
    headers: dict
    start: float
    end: float

    @functools.cached_property
    def json(self):
        try:
            return json.loads(self.body)
        except ValueError:
            return {}

    @property
    def code(self):
        return self.json.get("code") if self.status >= 400 else None

    @property
    def is_final(self):
        return self.status not in (0, 429, 503)

    def __repr__(self):
        return f"<{self.node} {self.start:.3f}-{self.end:.3f} {self.status} {self.body[:300]!r}>"


class Cluster:
    """server is the program of the supervisor and its children, if that is not program."""

    def __init__(self, program, directory, *flags, server=None):
        self.program, self.directory = program, directory
        self.cluster_file = f"{directory}/cluster.json"
        self.thread_state = threading.local()
        self.lock = threading.Lock()
        self.request_counts = collections.Counter()
        os.makedirs(directory)
        self.history = open(f"{directory}.history", "w", buffering=1)
        atexit.register(self.stop_cluster)
        self.start_cluster(server or program, flags)
        self.tokens = self.read_cluster_file()["tokens"]

    def start_cluster(self, server, flags):
        with open(f"{self.directory}.log", "a") as output:
            command = [server, "dev", "--dir", self.directory, "--base-port", "0", *flags]
            self.process = subprocess.Popen(command, stdout=output, stderr=output, env={**os.environ, "GOMAXPROCS": "2"})
        wait_until(lambda: os.path.exists(self.cluster_file) or self.process.poll() is not None, RECOVERY_TIMEOUT)
        self.reload_ports()

    def reload_ports(self):
        self.ports = {node["name"]: int(node["url"].rsplit(":", 1)[1]) for node in self.read_cluster_file()["nodes"]}

    def read_cluster_file(self):
        with open(self.cluster_file) as file:
            return json.load(file)

    def stop_cluster(self):
        stop_process(self.process)

    def list_nodes(self, site):
        return [name for name in self.ports if name[0] == site]

    def get_archive_directory(self, site):
        return f"{self.directory}/archive/{site}"

    def run_command(self, *arguments, timeout=RECOVERY_TIMEOUT, is_logged=True):
        try:
            result = subprocess.run([self.program, *arguments], capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(arguments, 124, "", f"no exit within {timeout} s")
        if is_logged:
            log_event("$", " ".join(arguments).replace(self.directory, "DIR"), "->", result.returncode, (result.stdout + result.stderr).strip()[-500:])
        return result

    def run_with_cluster_file(self, *arguments, **options):
        return self.run_command(*arguments, "--cluster", self.cluster_file, **options)

    def run_with_directory(self, *arguments, **options):
        return self.run_command(*arguments, "--dir", self.directory, **options)

    def inject_faults(self, *commands):
        for command in commands:
            result = self.run_with_directory("fault", *command.split(), is_logged=False)
            log_event(f"fault at {get_time():.3f}:", command, result.stderr.strip())

    def issue_token(self, tenant, scopes):
        return self.run_with_directory("token", "--tenant", tenant, "--scope", scopes, is_logged=False).stdout.strip()

    def send_request(self, target, method, path, body=None, headers=None, tenant="demo"):
        """target is a node, a site, or None for any node. tenant is a key of self.tokens, or None for no token."""
        ports, prefix = self.ports, target or random.choice(SITES)
        node = target if target in ports else random.choice([name for name in ports if name[0] == prefix])
        headers = dict(headers or {})
        if tenant:
            headers["Authorization"] = "Bearer " + self.tokens[tenant]
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
        connections = self.thread_state.__dict__
        connection = connections.pop(node, None) or http.client.HTTPConnection("127.0.0.1", ports[node], timeout=REQUEST_TIMEOUT)
        start = get_time()
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            reply = Reply(node, response.status, response.read(), response.headers, start, get_time())
            connections[node] = connection
            if len(connections) > 14:
                connections.pop(next(iter(connections))).close()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            reply = Reply(node, 0, repr(error).encode(), {}, start, get_time())
        is_download = method == "GET" and path.startswith("/v1/files/") and reply.status < 300
        with self.lock:
            self.request_counts[reply.status] += 1
            self.history.write(
                f"{start:.3f} {reply.end:.3f} {node} {tenant} {method} {path[:200]} {headers.get('Idempotency-Key', '')} "
                f"{(body or b'').split(b'FILE:')[0][:700]} {reply.status} {'' if is_download else reply.body[:400]}\n"
            )
        return reply

    def send_until_final(self, *arguments, timeout=30, **options):
        deadline = get_time() + timeout
        while not (reply := self.send_request(*arguments, **options)).is_final and get_time() < deadline:
            time.sleep(0.2)
        return reply

    def get_site_status(self, site):
        return self.send_request(site, "GET", "/v1/status").json

    def get_operator_status(self):
        """Returns the members of `sites` in `serafin status --json` by name."""
        output = self.run_with_cluster_file("status", "--json", is_logged=False).stdout
        return {site["site"]: site for site in json.loads(output or "{}").get("sites", [])}

    def describe_status(self):
        return self.run_with_cluster_file("status", is_logged=False).stdout

    def is_healthy(self):
        statuses = [self.get_site_status(site) for site in SITES]
        return all(s.get("state") == "in_sync" and s["under_replicated"] == 0 and s["nodes_up"] == s["nodes_total"] for s in statuses)


class ObjectStore:
    """A MinIO server on loopback with the bucket `bucket`."""

    def __init__(self, directory):
        self.directory, self.credentials_file = directory, f"{directory}.json"
        os.makedirs(f"{directory}/bucket")
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        with open(self.credentials_file, "w") as file:
            json.dump({"endpoint": f"http://127.0.0.1:{self.port}", "access_key_id": "check", "secret_access_key": "check-secret"}, file)
        self.start_server()
        atexit.register(self.kill_server)

    def start_server(self):
        settings = {"MINIO_ROOT_USER": "check", "MINIO_ROOT_PASSWORD": "check-secret", "MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "GOMAXPROCS": "2"}
        command = ["minio", "server", self.directory, "--address", f"127.0.0.1:{self.port}", "--quiet"]
        self.process = subprocess.Popen(command, env={**os.environ, **settings}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def kill_server(self):
        self.process.kill()
        self.process.wait()
