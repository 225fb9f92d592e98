import assert from "node:assert/strict";
import { test } from "node:test";

/** Passes only while `body` fails with an error that matches `expectedFailure`. */
export async function assertKnownBug(bugId: string, expectedFailure: RegExp, body: () => unknown): Promise<void> {
  try {
    await body();
  } catch (error) {
    if (expectedFailure.test(String(error))) return;
    throw error;
  }
  assert.fail(`the test of a known bug passed; make it a plain test and remove the README's line: bugId=${bugId}`);
}

/** Registers a test that shows an open bug. See {@link assertKnownBug}. */
export function testKnownBug(bugId: string, name: string, expectedFailure: RegExp, body: () => unknown): void {
  void test(`known bug ${bugId}: ${name}`, () => assertKnownBug(bugId, expectedFailure, body));
}
