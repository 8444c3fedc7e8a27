#!/usr/bin/env python3
"""Let ten signers append to one PDF at once, and check that the sealed file has every signature.

Uses only the standard library. Either site may fail while it runs; see docs/tutorial.md.
"""

import argparse
import hashlib
import http.client
import io
import itertools
import json
import random
import re
import sys
import time
import urllib.error
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DOCUMENT_NAME = "contract.pdf"
SIGNER_COUNT = 10
# A node that makes no progress answers 503 within 4 s.
ATTEMPT_TIMEOUT_SECONDS = 6
RETRY_TIMEOUT_SECONDS = 120
RETRY_DELAY_SECONDS = 0.1


class RequestRefused(Exception):
    """A final answer: the request was not applied, and a repeat would not be either."""

    def __init__(self, problem):
        super().__init__(f"{problem['code']}: {problem['detail']}")
        self.code = problem["code"]


class Store:
    """A client that repeats each request at the nodes of both sites until one gives a final answer."""

    def __init__(self, cluster, tenant):
        self.nodes = cluster["nodes"]
        self.token = cluster["tokens"][tenant]
        self.preferred_index = 0
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def send_request(self, path, body=None, headers=None):
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        attempted_sites = set()
        for index in itertools.count(self.preferred_index):
            node = self.nodes[index % len(self.nodes)]
            # A stream is sent in blocks, so the timeout limits a pause and not the whole upload.
            request = urllib.request.Request(node["url"] + path, None if body is None else io.BytesIO(body), headers or {})
            if body is not None:
                request.add_header("Content-Length", str(len(body)))
            request.add_header("Authorization", "Bearer " + self.token)
            if attempted_sites - {node["site"]}:
                # Without this header, a site that is cut off would accept a create a second time.
                request.add_header("Serafin-Tried-Other-Site", "true")
            delay_seconds = RETRY_DELAY_SECONDS
            try:
                with self.opener.open(request, timeout=ATTEMPT_TIMEOUT_SECONDS) as response:
                    content = response.read()
                self.preferred_index = index
                return content
            except urllib.error.HTTPError as error:
                if error.code not in (429, 503):
                    raise RequestRefused(json.load(error)) from None
                if error.code == 429:
                    delay_seconds = int(error.headers["Retry-After"])
                last_error = error
            except (OSError, http.client.HTTPException) as error:
                last_error = error
            if time.monotonic() > deadline:
                raise TimeoutError(f"no node answered {path} within {RETRY_TIMEOUT_SECONDS} s: {last_error}")
            attempted_sites.add(node["site"])
            time.sleep(delay_seconds)

    def send_write(self, path, idempotency_key, request, content):
        """Store a step together with the content of its file, and return the receipt."""
        boundary = uuid.uuid4().hex
        body = b""
        for name, data in (("request", json.dumps(request).encode()), (compute_hash(content), content)):
            body += f'--{boundary}\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n'.encode() + data + b"\r\n"
        body += f"--{boundary}--\r\n".encode()
        headers = {"Idempotency-Key": idempotency_key, "Content-Type": "multipart/form-data; boundary=" + boundary}
        return json.loads(self.send_request(path, body, headers))

    def download_current_document(self, envelope_id):
        record = json.loads(self.send_request("/v1/envelopes/" + envelope_id))
        versions = [file for step in record["steps"] for file in step["files"] if file["name"] == DOCUMENT_NAME]
        return self.send_request("/v1/files/" + versions[-1]["sha256"])

    def replace_document(self, envelope_id, idempotency_key, action, original, replacement):
        """Raise RequestRefused with the code version_conflict if original is no longer current."""
        file = {"name": DOCUMENT_NAME, "sha256": compute_hash(replacement), "replaces": compute_hash(original)}
        return self.send_write(f"/v1/envelopes/{envelope_id}/actions", idempotency_key, {**action, "files": [file]}, replacement)


def compute_hash(content):
    return hashlib.sha256(content).hexdigest()


def append_pdf_objects(pdf, objects):
    """Return pdf with an incremental update. objects maps object numbers to their text."""
    previous_offsets = re.findall(rb"startxref\n(\d+)", pdf)
    table = "xref\n0 1\n0000000000 65535 f \n"
    for number, text in sorted(objects.items()):
        table += f"{number} 1\n{len(pdf):010d} 00000 n \n"
        pdf += f"{number} 0 obj\n{text}\nendobj\n".encode()
    previous = f" /Prev {int(previous_offsets[-1])}" if previous_offsets else ""
    trailer = f"trailer\n<< /Size {max(objects) + 1} /Root 1 0 R{previous} >>\nstartxref\n{len(pdf)}\n%%EOF\n"
    return pdf + (table + trailer).encode()


def append_pdf_line(pdf, text):
    """Return pdf with one more line on its page. A real product would call a PDF signing library here."""
    number = int(re.findall(rb"/Size (\d+)", pdf)[-1])
    stream = f"BT /F1 14 Tf 72 {840 - 24 * number} Td ({text}) Tj ET"
    contents = " ".join(f"{earlier} 0 R" for earlier in range(5, number + 1))
    page = f"<< /Type /Page /Parent 2 0 R /MediaBox [0 0 612 792] /Resources << /Font << /F1 4 0 R >> >> /Contents [{contents}] >>"
    return append_pdf_objects(pdf, {3: page, number: f"<< /Length {len(stream)} >>\nstream\n{stream}\nendstream"})


def build_contract():
    objects = {
        1: "<< /Type /Catalog /Pages 2 0 R >>",
        2: "<< /Type /Pages /Kids [3 0 R] /Count 1 >>",
        3: "null",
        4: "<< /Type /Font /Subtype /Type1 /BaseFont /Helvetica >>",
    }
    return append_pdf_line(append_pdf_objects(b"%PDF-1.4\n", objects), "Partnership agreement")


def sign_envelope(store, envelope_id, party_id, signing_seconds):
    """Sign the current version of the document, again after each conflict."""
    for attempt_count in itertools.count(1):
        original = store.download_current_document(envelope_id)
        time.sleep(signing_seconds * random.uniform(0.5, 1.5))
        signed = append_pdf_line(original, f"Signed by {party_id}")
        try:
            # A refusal does not use up the idempotency key, so all attempts share it.
            receipt = store.replace_document(envelope_id, "sign-" + party_id, {"type": "sign", "party_id": party_id}, original, signed)
        except RequestRefused as refusal:
            if refusal.code != "version_conflict":
                raise
        else:
            # One write per line keeps the lines of the threads apart.
            sys.stdout.write(f"{party_id} signed at attempt {attempt_count}: version {receipt['version']}, {receipt['durability']}\n")
            return


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path, help="the cluster.json of serafin dev")
    parser.add_argument("output_file", type=Path, help="the path of the sealed PDF, which must not exist")
    parser.add_argument("--tenant", default="demo")
    parser.add_argument("--signing-seconds", type=float, default=1, help="the mean time that one signature takes")
    arguments = parser.parse_args()
    if arguments.output_file.exists():
        parser.error(f"output_file {arguments.output_file} exists")
    sys.stdout.reconfigure(line_buffering=True)
    store = Store(json.loads(arguments.cluster_file.read_bytes()), arguments.tenant)

    contract = build_contract()
    party_ids = [f"p{number}" for number in range(1, SIGNER_COUNT + 1)]
    create = {
        "title": "Partnership agreement",
        "seal_mode": "manual",
        "parties": [{"id": party_id} for party_id in party_ids],
        "documents": [{"name": DOCUMENT_NAME, "sha256": compute_hash(contract)}],
    }
    envelope_id = store.send_write("/v1/envelopes", uuid.uuid4().hex, create, contract)["envelope_id"]
    print("envelope", envelope_id)

    with ThreadPoolExecutor(SIGNER_COUNT) as executor:
        list(executor.map(lambda party_id: sign_envelope(store, envelope_id, party_id, arguments.signing_seconds), party_ids))

    signed = store.download_current_document(envelope_id)
    receipt = store.replace_document(envelope_id, "seal", {"type": "seal"}, signed, append_pdf_line(signed, "Sealed"))
    sealed = store.download_current_document(envelope_id)
    arguments.output_file.write_bytes(sealed)
    missing_ids = [party_id for party_id in party_ids if f"(Signed by {party_id})".encode() not in sealed]
    if missing_ids:
        sys.exit(f"{arguments.output_file} lacks the signatures of {missing_ids}")
    print(f"{receipt['status']}: {arguments.output_file} has all {SIGNER_COUNT} signatures")


if __name__ == "__main__":
    main()
