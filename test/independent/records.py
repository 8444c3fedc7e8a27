"""Verifies an envelope's record by the rules of docs/api.md."""

import base64
import hashlib
import json
from datetime import datetime

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

OPEN_STATUSES = ("sent", "awaiting_seal")


def compute_hash(content):
    return hashlib.sha256(content).hexdigest()


def decode_base64url(text):
    return base64.urlsafe_b64decode(text + "==")


def list_step_files(step):
    return [file["sha256"] for file in step.get("files") or []]


def list_record_files(record):
    return {file_hash for step in record["steps"] for file_hash in list_step_files(step)}


def list_record_emails(record):
    parties = [party for step in record["steps"] for party in step.get("parties") or [step]]
    return {party["email"].lower() for party in parties if party.get("email")}


def find_chain_error(record):
    """json.dumps equals RFC 8785 for the workload's values, which have no fractions and only ASCII member names."""
    previous_hash = compute_hash(record["id"].encode())
    for version, step in enumerate(record["steps"], 1):
        members = {name: value for name, value in step.items() if name != "hash"}
        canonical = json.dumps(members, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
        if (step["version"], step["previous_hash"], step["hash"]) != (version, previous_hash, compute_hash(canonical.encode())):
            return f"step {version} breaks the hash chain"
        previous_hash = step["hash"]
    return None if record["version"] == len(record["steps"]) else "version differs from the step count"


def find_transition_error(record):
    """The workload's signers all have the same order."""
    first_step = record["steps"][0]
    if first_step["type"] == "import":
        return None if len(record["steps"]) == 1 and record["status"] not in OPEN_STATUSES else "an import is open or has later steps"
    pending_ids = {party["id"] for party in first_step["parties"] if party.get("role", "signer") == "signer"}
    status = "sent"
    for step in record["steps"][1:]:
        step_type = step["type"]
        allowed_types = {"sent": ("view", "sign", "decline", "void", "reassign", "expire"), "awaiting_seal": ("view", "seal", "void")}.get(status, ())
        if step_type not in allowed_types or step_type in ("sign", "decline", "reassign") and step["party_id"] not in pending_ids:
            return f"step {step['version']} of type {step_type} is invalid in status {status}"
        is_overdue = "expires_at" in first_step and datetime.fromisoformat(step["time"]) >= datetime.fromisoformat(first_step["expires_at"])
        if status == "sent" and is_overdue != (step_type == "expire"):
            return f"step {step['version']} of type {step_type} is on the wrong side of expires_at"
        if step_type == "sign":
            pending_ids.remove(step["party_id"])
            if not pending_ids:
                status = "awaiting_seal" if first_step.get("seal_mode") == "manual" else "completed"
        status = {"decline": "declined", "void": "voided", "seal": "completed", "expire": "expired"}.get(step_type, status)
    return None if status == record["status"] else f"the steps lead to status {status}, not {record['status']}"


def find_seal_error(record, public_keys):
    """public_keys maps each `kid` to its JWK."""
    is_import = record["steps"][0]["type"] == "import"
    seal_names = ["import_seal"] if is_import else ["seal"] if record["status"] == "completed" else []
    if [name for name in ("seal", "import_seal") if name in record] != seal_names:
        return f"the seals should be {seal_names}"
    if not seal_names:
        return None
    header, payload, signature = record[seal_names[0]].split(".")
    try:
        key = Ed25519PublicKey.from_public_bytes(decode_base64url(public_keys[json.loads(decode_base64url(header))["kid"]]["x"]))
        key.verify(decode_base64url(signature), f"{header}.{payload}".encode())
    except (KeyError, InvalidSignature) as error:
        return f"the seal does not verify: {error!r}"
    expected = {"envelope_id": record["id"], "version": record["version"], "import_hash" if is_import else "step_hash": record["steps"][-1]["hash"]}
    return None if expected == json.loads(decode_base64url(payload)) else "the seal names another step"
