// Calls a running node through the client that @open-rpc/generator has made from its `rpc.discover`.
import assert from "node:assert/strict";
import { test } from "node:test";
import Pawl, { type Certificate, type DepositPage, type Status } from "./generated/client/typescript/src/index.js";

const { hostname: host, port } = new URL(process.env.RPC_URL!);
const transactionHash = process.env.TRANSACTION_HASH!;
const client = new Pawl({ transport: { type: "http", host, port: Number(port) } });

test("typed calls find a deposit and its proof", async () => {
  const status: Status = await client.pawl_getStatus();
  const page: DepositPage = await client.pawl_getDeposits(null, null, 10);
  assert.deepEqual(
    page.deposits.map((deposit) => [deposit.transaction_hash, deposit.amount]),
    [[transactionHash, "25"]],
  );
  assert.deepEqual((await client.pawl_getDeposits(page.next_cursor)).deposits, []);
  const proof = await client.pawl_getDepositProof(transactionHash);
  assert.deepEqual(proof.certificate, await client.pawl_getCertificate(page.deposits[0].checkpoint_height));
  assert.equal((await client.pawl_getTransaction(transactionHash)).status, "final");
  assert.equal((await client.pawl_getAccount(proof.receipt.recipient, "finalized")).balance, "25");
  for (const block of ["finalized", status.finalized_height, status.finalized_hash] as const) {
    assert.equal((await client.pawl_getBlock(block)).is_final, true);
  }
});

test("a wrong parameter does not compile, and the client refuses it", async () => {
  // @ts-expect-error
  await assert.rejects(client.pawl_getCertificate("1"), (errors) => Array.isArray(errors));
});

test("an error is among those that the document lists for its method", async () => {
  const calls = {
    pawl_getCertificate: () => client.pawl_getCertificate(1e9),
    pawl_getCheckpoints: () => client.pawl_getCheckpoints(1e9),
    pawl_getTransaction: () => client.pawl_getTransaction(`0x${"00".repeat(32)}`),
    pawl_sendTransaction: () => client.pawl_sendTransaction("0x00"),
    pawl_subscribeDeposits: () => client.pawl_subscribeDeposits(),
  };
  for (const [name, call] of Object.entries(calls)) {
    const { code } = await call().then(
      () => assert.fail(`${name} succeeded`),
      (error) => error,
    );
    const methods = client.dereffedDocument!.methods as { name: string; errors: { code: number }[] }[];
    const { errors } = methods.find((method) => method.name === name)!;
    assert.ok(
      errors.some((error) => error.code === code),
      `${name} returned ${code}`,
    );
  }
});

test("a subscription delivers certificates over WebSocket", async (context) => {
  const socketClient = new Pawl({ transport: { type: "websocket", host, port: Number(port) } });
  context.after(() => socketClient.rpc.close());
  const certificate = new Promise<Certificate>((resolve) =>
    socketClient.onNotification((notification) => resolve(notification.params.result)),
  );
  const subscription = await socketClient.pawl_subscribeCertificates(1);
  assert.equal((await certificate).checkpoint.height, 1);
  assert.equal(await socketClient.pawl_unsubscribeCertificates(subscription), true);
});
