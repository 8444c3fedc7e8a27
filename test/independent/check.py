#!/usr/bin/env python3
"""Checks the store's promises from outside, with code that shares nothing with it.

Needs Python 3.11 with the package `cryptography`, and `minio` on the PATH. Prints one line of counts per scenario.
The exit status is 1 after a violation, and that scenario's history, logs and disks are kept.
"""

import argparse
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback

from audit import ConvergenceError
from cluster import get_time, run_parallel
from scenarios import SCENARIOS, Run

# The sequences run at the same time.
DEFAULT_SEQUENCES = ["eviction", "custody,backup,declaration", "upgrade,scale"]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath, help="the serafin program to check")
    parser.add_argument("previous_program", type=os.path.abspath, help="the serafin program of release 0.2")
    parser.add_argument("--sequences", nargs="+", default=DEFAULT_SEQUENCES, help=f"comma-separated lists of {', '.join(SCENARIOS)}")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(1_000_000), help="seed of the faults")
    parser.add_argument("--faults", type=lambda text: text.split(","), help="comma-separated episodes of faults.py, instead of the scenario's")
    parser.add_argument("--duration-factor", type=float, default=1, help="multiplies the duration of the random faults")
    parser.add_argument("--output-directory", help="an existing directory (default: a new one in TMPDIR)")
    parser.add_argument("--scenario", help=argparse.SUPPRESS)
    return parser.parse_args()


def run_scenario(options):
    """Runs in a child process, and writes the result to SCENARIO.json."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    run, start = Run(options, f"{options.output_directory}/{options.scenario}"), get_time()
    os.mkdir(run.directory)
    try:
        SCENARIOS[options.scenario](run)
    except ConvergenceError as error:
        run.findings.report_violation("no_convergence", error)
    except Exception:
        run.findings.report_violation("checker_exception", traceback.format_exc())
    for cluster in run.clusters:
        cluster.stop_cluster()
    result = {
        "scenario": options.scenario,
        "seconds": round(get_time() - start),
        "requests": sum(cluster.request_counts.total() for cluster in run.clusters),
        **{name: dict(sorted((+getattr(run.findings, name)).items())) for name in ("violations", "faults", "coverage")},
    }
    with open(f"{run.directory}.json", "w") as file:
        json.dump(result, file)


def run_sequence(options, names):
    results = []
    for name in names.split(","):
        path = f"{options.output_directory}/{name}"
        with open(f"{path}.log", "w") as output:
            flags = ["--scenario", name, "--seed", str(options.seed), "--output-directory", options.output_directory]
            subprocess.run([sys.executable, "-B", *sys.argv, *flags], stdout=output, stderr=output, check=True)
        with open(f"{path}.json") as file:
            results.append(json.load(file))
        print(json.dumps(results[-1]), flush=True)
        if not results[-1]["violations"]:
            shutil.rmtree(path)
    return results


def main():
    options = parse_options()
    if options.scenario:
        return run_scenario(options)
    options.output_directory = os.path.abspath(options.output_directory or tempfile.mkdtemp(prefix="serafin-independent-"))
    print(f"Seed {options.seed}, logs in {options.output_directory}", flush=True)
    results = sum(run_parallel(lambda names: run_sequence(options, names), options.sequences), [])
    fault_count, violation_count = (sum(sum(result[name].values()) for result in results) for name in ("faults", "violations"))
    print(f"{sum(result['requests'] for result in results)} requests, {fault_count} fault episodes, {violation_count} violations")
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
