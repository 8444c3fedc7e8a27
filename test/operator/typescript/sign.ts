// Creates an envelope at one site and signs it at the other, with types generated from the OpenAPI
// document. Verifies the seal with the jose library, and prints the envelope's id.
//
//   SERAFIN_TOKEN=... node sign.js FIRST_SITE_URL SECOND_SITE_URL
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { compactVerify, createRemoteJWKSet, errors } from "jose";
import createClient from "openapi-fetch";
import type { paths } from "./schema.js";

const [firstURL, secondURL] = process.argv.slice(2);
const headers = { Authorization: `Bearer ${process.env.SERAFIN_TOKEN}` };
const firstSite = createClient<paths>({ baseUrl: firstURL, headers });
const secondSite = createClient<paths>({ baseUrl: secondURL, headers });
const maxAttemptCount = 60;

// Repeats a retryable request. That is safe for a write that has an idempotency key.
async function sendRequest<Data>(send: () => Promise<{ data?: Data; error?: { retryable: boolean } }>): Promise<Data> {
  for (let attemptCount = 1; ; attemptCount++) {
    const { data, error } = await send();
    if (data !== undefined) return data;
    assert(error?.retryable && attemptCount < maxAttemptCount, JSON.stringify(error));
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}

const file = await sendRequest(() => firstSite.POST("/v1/files", { body: "%PDF-1.7 lease", bodySerializer: (body) => body }));

const createHeader = { "Idempotency-Key": randomUUID() };
const created = await sendRequest(() =>
  firstSite.POST("/v1/envelopes", {
    params: { header: createHeader },
    body: {
      title: "Lease",
      parties: [{ id: "p1", name: "A. Tenant", email: "tenant@example.com" }],
      documents: [{ name: "lease.pdf", sha256: file.sha256 }],
    },
  }),
);

const path = { id: created.envelope_id };
const signHeader = { "Idempotency-Key": randomUUID() };
const receipt = await sendRequest(() =>
  secondSite.POST("/v1/envelopes/{id}/actions", { params: { path, header: signHeader }, body: { type: "sign", party_id: "p1" } }),
);
assert.equal(receipt.status, "completed");

const { seal } = await sendRequest(() => firstSite.GET("/v1/envelopes/{id}", { params: { path } }));
assert(seal);
const keys = createRemoteJWKSet(new URL("/v1/keys", secondURL), { timeoutDuration: 60_000 });
const { payload } = await compactVerify(seal, keys, { algorithms: ["EdDSA"] });
const sealed = { envelope_id: receipt.envelope_id, version: receipt.version, step_hash: receipt.step_hash };
assert.deepEqual(JSON.parse(new TextDecoder().decode(payload)), sealed);

const [header, , signature] = seal.split(".");
const alteredPayload = Buffer.from(JSON.stringify({ ...sealed, version: 1 })).toString("base64url");
await assert.rejects(compactVerify(`${header}.${alteredPayload}.${signature}`, keys), errors.JWSSignatureVerificationFailed);

console.log(receipt.envelope_id);
