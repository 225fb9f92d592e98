// Runs the chunk storage in Chromium, on a page that the test itself serves.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { chromium } from "playwright-core";

const STORAGE = "new client.IndexedDbStorage('chunks', 80_000)";

/** Returns a function that runs a script in a new tab of one profile. */
async function startBrowser(context: TestContext) {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(new URL("../../src/indexed-db-storage.ts", import.meta.url))],
    bundle: true,
    globalName: "client",
    write: false,
  });
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  context.after(() => browser.close());
  const profile = await browser.newContext();
  await profile.route("**", (route) =>
    route.fulfill({ contentType: "text/html", body: `<script>${outputFiles[0]?.text ?? ""}</script>` }),
  );
  return async (body: string) => {
    const page = await profile.newPage();
    const dialog = new Promise<number[]>((resolve) => page.on("dialog", () => resolve([])));
    await page.goto("http://localhost/");
    return Promise.race([dialog, page.evaluate<number[]>(`(async (storage) => { ${body} })(${STORAGE})`)]);
  };
}

test("answers while another tab shows a dialog", async (context) => {
  const runInNewTab = await startBrowser(context);
  await runInNewTab(`
    await storage.writeValue("a", Uint8Array.of(1));
    storage.readValues(["a"]);
    storage.writeValue("b", new Uint8Array(10_000).fill(2));
    for (let count = 0; count < 20; count++) await undefined;
    alert();`);

  const firstBytes = await runInNewTab(`
    const timeout = new Promise((resolve) => setTimeout(resolve, 20_000, []));
    return (await Promise.race([storage.readValues(["a", "b"]), timeout])).map((value) => value[0]);`);

  assert.deepEqual(firstBytes, [1, 2]);
});

test("keeps the recently used values within its limit, for another tab", async (context) => {
  const runInNewTab = await startBrowser(context);
  await runInNewTab(`
    for (let index = 0; index < 50; index++) {
      await storage.writeValue(String(index), new Uint8Array(5000).fill(index));
      await storage.readValues(["0"]);
    }`);
  const storedIndexes = await runInNewTab(`
    const values = await storage.readValues(Array.from({ length: 50 }, (_, index) => String(index)));
    return values.filter(Boolean).map((value) => value[4999]);`);

  assert.ok(storedIndexes.length >= 14 && storedIndexes.length <= 16, `storedIndexes=${storedIndexes.join()}`);
  assert.deepEqual([storedIndexes[0], storedIndexes.at(-1)], [0, 49]);
});
