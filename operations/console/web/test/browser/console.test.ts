// Starts a cluster with `wildhearth cluster up`, and uses its console in Chromium.
import assert from "node:assert/strict";
import { execFile, spawnSync } from "node:child_process";
import { rmSync } from "node:fs";
import { copyFile, mkdir, mkdtemp, readdir } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { protocol } from "@wildhearth/client";
import { chromium, type Page, type Route } from "playwright-core";
import { assertKnownBug } from "../../../../../sdk/client-typescript/test/known-bug";
import type { Entities } from "../../src/api";

const COMMAND = fileURLToPath(new URL("../../../../../wildhearth", import.meta.url));
const EXAMPLE_DIRECTORY = join(COMMAND, "../examples/survival/target");
const WORLD_NAME = "<b>world";
const TIMEOUT_MILLIS = 90_000;
const TEST_TIMEOUT_MILLIS = 600_000;
const PIXELS_PER_BLOCK = 24;

async function waitForText(page: Page, selector: string, expectedText: string | RegExp): Promise<void> {
  try {
    await page.locator(selector, { hasText: expectedText }).waitFor();
  } catch (cause) {
    const actualText = (await page.locator(selector).allTextContents()).join();
    throw new Error(`timeout: selector=${selector} expected=${String(expectedText)} actual=${actualText}`, { cause });
  }
}

/** Moves the pointer to the column that is `offsetX` blocks from the map's center. */
async function hoverColumn(page: Page, offsetX: number): Promise<void> {
  const box = await page.locator("#map").boundingBox();
  assert.ok(box);
  await page.mouse.move(box.x + box.width / 2 + offsetX * PIXELS_PER_BLOCK, box.y + box.height / 2);
}

async function clickColumn(page: Page, offsetX: number, button: "left" | "right" = "left"): Promise<void> {
  await hoverColumn(page, offsetX);
  await page.mouse.down({ button });
  await page.mouse.up({ button });
}

function readCenterPixel(page: Page): Promise<number[]> {
  return page
    .locator("#map")
    .evaluate((canvas: HTMLCanvasElement) => [
      ...(canvas.getContext("2d")?.getImageData(canvas.width / 2, canvas.height / 2, 1, 1).data ?? []),
    ]);
}

function findStack(page: Page, selector: string, name: string) {
  return page.locator(selector).getByRole("button", { name, exact: true });
}

/** The nodes outlive the process that started them, so a timeout or a signal must stop them too. */
function removeClusterAtExit(parentDirectory: string): void {
  process.once("exit", () => {
    spawnSync(COMMAND, ["cluster", "down", "--dir", join(parentDirectory, WORLD_NAME)]);
    rmSync(parentDirectory, { recursive: true });
  });
  for (const signal of ["SIGHUP", "SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
}

test("console", { timeout: TEST_TIMEOUT_MILLIS }, async (context) => {
  const parentDirectory = await mkdtemp(join(tmpdir(), "wildhearth-console-"));
  removeClusterAtExit(parentDirectory);
  const runCommand = async (command: string) =>
    (await promisify(execFile)(COMMAND, [...command.split(" "), "--dir", join(parentDirectory, WORLD_NAME)])).stdout;
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  context.after(() => browser.close());
  const output = await runCommand(`cluster up --workers 1 --gateways 2 ${process.env.CLUSTER_OPTIONS ?? ""}`.trim());
  const address = /^Console: (.+)$/m.exec(output)?.[1];
  assert.ok(address, output);

  const pageErrors: string[] = [];
  const profile = await browser.newContext({ viewport: { width: 1400, height: 1000 }, hasTouch: true });
  const createPage = async () => {
    const page = await profile.newPage();
    page.setDefaultTimeout(TIMEOUT_MILLIS);
    page.on("pageerror", (error) => pageErrors.push(error.message));
    return page;
  };
  const page = await createPage();
  let dropsServerFrames = false;
  let changesExpectedBlocks = false;
  await page.routeWebSocket(/\/play/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((message) => {
      const frame = fromBinary(protocol.ClientFrameSchema, Buffer.from(message));
      if (changesExpectedBlocks)
        for (const block of frame.edits.flatMap((edit) => edit.expectedBlocks)) block.blockType++;
      server.send(Buffer.from(toBinary(protocol.ClientFrameSchema, frame)));
    });
    server.onMessage((frame) => {
      if (!dropsServerFrames) socket.send(frame);
    });
  });
  await page.goto(address);
  const takeCensus = async () => {
    await page.click("#take-census");
    await waitForText(page, "#census-details", "Log position");
    return page.textContent("#census-total");
  };

  await context.test("shows health, leaders and the census, and keeps the world's name as text", async () => {
    await waitForText(page, "#health", "12 of 12 nodes serving");
    assert.equal(await page.locator(".node.leader").count(), 2);
    assert.equal(await page.textContent("#world-name"), WORLD_NAME);
    await waitForText(page, "#census-total", /^0 items$/);
    assert.equal(await runCommand("console"), `Console: ${address}\n`);
    assert.doesNotMatch(await runCommand("cluster status --json"), /"(console|admin)/);
  });

  await context.test("shows nothing without the access key", async () => {
    const anonymousPage = await createPage();
    await anonymousPage.goto(new URL(address).origin);
    await waitForText(anonymousPage, "#errors", "the access key is missing or wrong");
    assert.equal(await anonymousPage.textContent("#world-name"), "");
    await anonymousPage.close();
  });

  await context.test("applies an edit once although its reply was lost", async () => {
    await page.getByRole("button", { name: "Join here" }).click();
    await page.locator("#inventory button").first().waitFor();
    dropsServerFrames = true;
    await page.click("#grant-items");
    await waitForText(page, "#connection-state", "connecting");
    dropsServerFrames = false;
    await waitForText(page, "#play-message", "Get starter items: saved");
    assert.equal(await takeCensus(), "216 items");
  });

  await context.test("places and breaks blocks, which the map and the metrics show", async () => {
    await waitForText(page, "#guest-position", /\d+, \d+, \d+/);
    await findStack(page, "#inventory", "Bricks × 64").click();
    await clickColumn(page, 2);
    await waitForText(page, "#p99", /\d ms/);
    await findStack(page, "#inventory", "Bricks × 63").waitFor();
    await waitForText(page, "#pointer-details", /Bricks, y \d+.*leased by worker-0, token \d+/s);
    await waitForText(page, "#player-count", /^1$/);
    await clickColumn(page, 2, "right");
    await findStack(page, "#inventory", "Bricks × 64").waitFor();
    await page.locator("#pointer-details", { hasNotText: "Bricks" }).waitFor();
  });

  await context.test("moves items between the inventory and a chest", async () => {
    await findStack(page, "#inventory", "Chest × 4").click();
    await clickColumn(page, -2);
    await waitForText(page, "#pointer-details", "Chest, y");
    await clickColumn(page, -2);
    await findStack(page, "#inventory", "Planks × 64").click();
    await findStack(page, "#container", "Planks × 64").click({ modifiers: ["Shift"] });
    await findStack(page, "#container", "Planks × 63").waitFor();
    await findStack(page, "#inventory", "Planks × 1").waitFor();
  });

  await context.test("reports stopped gateways, and saves a pending edit once one returns", async () => {
    await runCommand("cluster down --id gateway-0,gateway-1");
    await waitForText(page, "#unhealthy-nodes", "gateway-0 is down, gateway-1 is down");
    await waitForText(page, "#saving-failures", "Edits are not being saved: no gateway is serving");
    await findStack(page, "#container", "Planks × 63").click({ modifiers: ["Shift"] });
    await runCommand("cluster up --id gateway-1");
    await waitForText(page, "#play-message", "Withdraw 1 Planks: saved");
    await findStack(page, "#container", "Planks × 62").waitFor();
    await findStack(page, "#inventory", "Planks × 2").waitFor();
    assert.equal(await takeCensus(), "215 items");
  });

  await context.test("keeps the guest after a reload, and gives a second tab another one", async () => {
    const expectedPosition = await page.innerText("#guest-position");
    await page.reload();
    await waitForText(page, "#guest-position", expectedPosition);
    const tab = await createPage();
    await tab.goto(address);
    await tab.getByRole("button", { name: "Join here" }).click();
    await waitForText(tab, "#guest-name", "Guest 2");
    await tab.close();
  });

  await context.test("lists a refused edit after a later success", async () => {
    await hoverColumn(page, -2);
    await waitForText(page, "#pointer-details", "Chest, y");
    changesExpectedBlocks = true;
    // A click submits nothing until the column's chunk has arrived.
    do await clickColumn(page, -2, "right");
    while ((await page.innerText("#play-message")).includes("has not arrived"));
    await waitForText(page, "#failed-edits", "Break block: refused");
    changesExpectedBlocks = false;
    await clickColumn(page, -2, "right");
    await waitForText(page, "#play-message", "Break block: saved");
    await waitForText(page, "#failed-edits", /^Break block: refused[^=]+$/);
  });

  await context.test("covers no control in small windows", async () => {
    for (const viewport of [
      { width: 390, height: 800 },
      { width: 1024, height: 600 },
      { width: 1400, height: 1000 },
    ]) {
      await page.setViewportSize(viewport);
      for (const selector of ["#zoom-in", "#fit-world", "#show-players", "summary", "#leave", "#map"])
        await page.click(selector, { trial: true });
      await page.hover("#map");
      await waitForText(page, "#pointer-details", "x ");
      const [details, key] = await Promise.all(
        ["#pointer-details", "#map-key"].map((id) => page.locator(id).boundingBox()),
      );
      assert.ok(details && key);
      assert.ok(
        details.y + details.height <= key.y || details.x + details.width <= key.x || key.x + key.width <= details.x,
      );
      if (process.env.SCREENSHOT_DIRECTORY)
        await page.screenshot({
          path: join(process.env.SCREENSHOT_DIRECTORY, `${viewport.width}.png`),
          fullPage: true,
        });
    }
  });

  await context.test("lists an edit that was unanswered when the guest left", async () => {
    const allowsUnload = () => page.evaluate(() => dispatchEvent(new Event("beforeunload", { cancelable: true })));
    assert.equal(await allowsUnload(), true);
    dropsServerFrames = true;
    await page.click("#grant-items");
    assert.equal(await allowsUnload(), false);
    await page.click("#leave");
    await waitForText(page, "#failed-edits", "Get starter items: you left before the answer");
    dropsServerFrames = false;
    await page.getByRole("button", { name: "Join here" }).click();
    await page.click("#grant-items");
    await waitForText(page, "#play-message", "Get starter items: saved");
  });

  await context.test("survives a failed first request, marks unanswered data as stale, and recovers", async () => {
    const tab = await createPage();
    await tab.route("**/api/world*", (route) => route.abort(), { times: 1 });
    await tab.goto(address);
    await waitForText(tab, "#health", "nodes serving");
    let isStalled = true;
    const route = await new Promise<Route>(
      (resolve) => void tab.route("**/api/health*", (route) => (isStalled ? resolve(route) : route.continue())),
    );
    await tab.locator("#health.stale").waitFor();
    isStalled = false;
    await route.continue();
    await tab.locator("#errors").waitFor({ state: "hidden" });
    await tab.close();
  });

  await context.test(
    "finds an author by keyboard and touch, and bans and reverts only after a confirmation",
    async () => {
      const tab = await createPage();
      await tab.goto(address);
      await waitForText(tab, "#health", "nodes serving");
      await tab.tap("#map", { position: { x: 300, y: 300 } });
      await waitForText(tab, "#history-status", "the newest 0");
      await tab.press("#map", "Enter");
      await waitForText(tab, "#history", /64 Planks in/);
      await waitForText(tab, "#history", /1 Planks out/);
      assert.deepEqual(await readCenterPixel(tab), [255, 255, 255, 255]);
      await tab.locator("#history button").first().click();
      await waitForText(tab, "#player-summary", "4000000000000000001 is online");
      await tab.fill("#ban-reason", "<i>theft & more");
      await tab.click("#ban");
      await waitForText(tab, "#player-result", "Cancelled");
      tab.on("dialog", (dialog) => void dialog.accept());
      await tab.click("#ban");
      await waitForText(page, "#play-message", "BANNED: <i>theft & more");
      await waitForText(tab, "#player-summary", "Banned until further notice. <i>theft & more");
      await tab.click("#undo");
      await waitForText(tab, "#player-result", /Reverted [1-9]/);
      assert.equal(await takeCensus(), "0 items");
      await tab.fill("#player-id", "5");
      await tab.press("#player-id", "Enter");
      await waitForText(tab, "#player-summary", "5 has never logged in");
      assert.equal(await tab.inputValue("#ban-reason"), "");
      assert.match(await runCommand("unban --player 4000000000000000001"), /no longer banned/);
      await tab.close();
    },
  );

  await context.test("reverts exactly the previewed edits, and shows the whole report", async () => {
    const tab = await createPage();
    await tab.goto(address);
    await tab.fill("#guest-number", "7");
    await tab.getByRole("button", { name: "Join here" }).click();
    await tab.click("#grant-items");
    await waitForText(tab, "#play-message", "Get starter items: saved");
    const expectedCensus = await takeCensus();
    await tab.fill("#player-id", "4000000000000000007");
    await tab.press("#player-id", "Enter");
    await waitForText(tab, "#player-summary", "4000000000000000007");
    const dialogMessages: string[] = [];
    tab.on("dialog", (dialog) => {
      dialogMessages.push(dialog.message());
      void dialog.accept();
    });
    const entry = { timeMillis: 0, authorId: "5", blockCount: 0, blockTypes: [], items: [] };
    await tab.route("**/api/history*", (route) => route.fulfill({ json: { entries: [entry] } }));
    await tab.route("**/api/undo*", async (route) => {
      if (route.request().method() === "POST") {
        await tab.click("#grant-items");
        while ((await takeCensus()) === expectedCensus);
        await tab.click("#leave");
        await tab.press("#map", "Enter");
        await tab.click("#history button");
      }
      await route.continue();
    });

    await tab.press("#undo-minutes", "Enter");
    await tab.click("#undo");

    await waitForText(tab, "#player-result", /Reverted 1 edits/);
    assert.equal(await takeCensus(), expectedCensus);
    assert.equal(dialogMessages.length, 1);
    assert.match(dialogMessages.join(), /216 removed items/);
    assert.equal(await tab.inputValue("#player-id"), "4000000000000000007");
    await tab.unroute("**/api/undo*");
    await tab.click("#undo");
    await waitForText(tab, "#player-result", /Reverted 1 edits.*Not counted: 1 edits/s);
    await tab.close();
  });

  const joinAsGuest = async (tab: Page, guestNumber: number) => {
    await tab.goto(address);
    await tab.fill("#guest-number", String(guestNumber));
    await tab.getByRole("button", { name: "Join here" }).click();
    await tab.click("#grant-items");
    await waitForText(tab, "#play-message", "Get starter items: saved");
    await waitForText(tab, "#guest-position", /\d+, \d+, \d+/);
  };
  /** A click does nothing until the column's chunk has arrived. */
  const clickLoadedColumn = async (tab: Page, offsetX: number) => {
    do await clickColumn(tab, offsetX);
    while (await tab.locator("#play-message", { hasText: "has not arrived" }).count());
  };

  await context.test("refuses a late deposit and a late break after another guest replaced the chest", async () => {
    const [owner, visitor] = [await createPage(), await createPage()];
    const heldFrames: (() => void)[] = [];
    let holdsEdits = false;
    await visitor.routeWebSocket(/\/play/, (socket) => {
      const server = socket.connectToServer();
      socket.onMessage((message) => {
        if (holdsEdits && fromBinary(protocol.ClientFrameSchema, Buffer.from(message)).edits.length > 0)
          heldFrames.push(() => server.send(message));
        else server.send(message);
      });
    });
    await joinAsGuest(owner, 8);
    await findStack(owner, "#inventory", "Shared chest × 4").click();
    await clickLoadedColumn(owner, 3);
    await waitForText(owner, "#play-message", "Place Shared chest: saved");
    await joinAsGuest(visitor, 9);
    await clickLoadedColumn(visitor, 3);
    await visitor.locator("#container button").first().waitFor();

    holdsEdits = true;
    await findStack(visitor, "#inventory", "Planks × 64").click();
    await visitor.click("#close-container");
    await clickColumn(visitor, 3, "right");
    await waitForText(visitor, "#play-message", "Break block: pending");
    await clickColumn(owner, 3, "right");
    await waitForText(owner, "#play-message", "Break block: saved");
    await clickColumn(owner, 3);
    await waitForText(owner, "#play-message", "Place Shared chest: saved");
    holdsEdits = false;
    for (const sendFrame of heldFrames) sendFrame();

    await waitForText(visitor, "#failed-edits", "Deposit 64 Planks: refused (container was replaced)");
    await waitForText(visitor, "#failed-edits", "Break block: refused (container was replaced)");
    await findStack(visitor, "#inventory", "Planks × 64").waitFor();
    await Promise.all([owner.close(), visitor.close()]);
  });

  await context.test("joins as the previous guest after a reload and Leave", async () => {
    const tab = await createPage();
    await joinAsGuest(tab, 11);
    for (const reloadsFirst of [true, false]) {
      if (reloadsFirst) await tab.reload();
      await waitForText(tab, "#guest-position", /\d+, \d+, \d+/);
      await tab.click("#leave");
      if (!reloadsFirst) await tab.reload();
      await tab.getByRole("button", { name: "Join here" }).click();
      await waitForText(tab, "#guest-position", /\d+, \d+, \d+/);
      assert.equal(await tab.textContent("#guest-name"), "Guest 11");
    }
    await tab.close();
  });

  const findGuest = async (tab: Page, playerId: string) => {
    await tab.fill("#player-id", playerId);
    await tab.press("#player-id", "Enter");
    await waitForText(tab, "#player-summary", `${playerId} is online`);
  };

  await context.test("shows a player as offline after a kick or ban", async () => {
    const tab = await createPage();
    tab.on("dialog", (dialog) => void dialog.accept());
    for (const action of ["kick", "kick", "ban"]) {
      await joinAsGuest(tab, 12);
      await findGuest(tab, "4000000000000000012");
      await tab.click(`#${action}`);
      await waitForText(tab, "#player-result", `The ${action} is saved.`);
      assert.match(await tab.innerText("#player-summary"), /is offline|is on no gateway/);
      await waitForText(tab, "#play-message", /KICKED|BANNED/);
      await tab.goto("about:blank");
    }
    await tab.close();
  });

  await context.test("known bug console-3: reports no success for the unban of a player without a ban", async () => {
    const tab = await createPage();
    tab.on("dialog", (dialog) => void dialog.accept());
    await tab.goto(address);
    await waitForText(tab, "#health", "nodes serving");
    await tab.fill("#player-id", "4000000000000000011");
    await tab.press("#player-id", "Enter");
    await tab.click("#unban");
    await waitForText(tab, "#player-result", /^(?!In progress)./);
    const result = await tab.innerText("#player-result");
    await assertKnownBug("console-3", /The unban is saved/, () => assert.doesNotMatch(result, /is saved/));
    await tab.close();
  });

  await context.test("known bug console-4: names a broken block otherwise than as air", async () => {
    const tab = await createPage();
    const entry = { timeMillis: 0, authorId: "5", blockCount: 1, blockTypes: [0], items: [] };
    await tab.route("**/api/history*", (route) => route.fulfill({ json: { entries: [entry] } }));
    await tab.goto(address);
    await waitForText(tab, "#health", "nodes serving");
    await tab.press("#map", "Enter");
    const row = await tab.innerText("#history li");
    await assertKnownBug("console-4", /1 × Air/, () => assert.doesNotMatch(row, /× Air/));
    await tab.close();
  });

  await context.test("asks again before an undo takes from a player whom its preview did not name", async () => {
    const [holder, author] = [await createPage(), await createPage()];
    await joinAsGuest(holder, 13);
    await findStack(holder, "#inventory", "Shared chest × 4").click();
    await clickLoadedColumn(holder, -4);
    await waitForText(holder, "#play-message", "Place Shared chest: saved");
    await clickColumn(holder, -4);
    await joinAsGuest(author, 14);
    await clickLoadedColumn(author, -4);
    await author.locator("#container button").first().waitFor();
    await findStack(author, "#inventory", "Gold ore × 16").click();
    await waitForText(author, "#play-message", /Deposit .*: saved/);
    await findGuest(author, "4000000000000000014");

    const firstDialog = author.waitForEvent("dialog");
    await author.click("#undo");
    const preview = await firstDialog;
    await findStack(holder, "#container", "Gold ore × 16").click();
    await waitForText(holder, "#play-message", /Withdraw .*: saved/);
    const [secondPreview] = await Promise.all([author.waitForEvent("dialog"), preview.accept()]);

    assert.doesNotMatch(preview.message(), /4000000000000000013/);
    assert.match(secondPreview.message(), /takes items from players 4000000000000000013/);
    await findStack(holder, "#inventory", "Gold ore × 32").waitFor();
    await secondPreview.accept();
    await waitForText(author, "#player-result", "Reverted 2 edits, with 0 skipped");
    await findStack(holder, "#inventory", "Gold ore × 16").waitFor();
    await Promise.all([holder.close(), author.close()]);
  });

  await context.test("moves only the chosen stack at a double click", async () => {
    const tab = await createPage();
    await joinAsGuest(tab, 10);
    await findStack(tab, "#inventory", "Chest × 4").click();
    await clickLoadedColumn(tab, 5);
    await waitForText(tab, "#play-message", "Place Chest: saved");
    await clickColumn(tab, 5);
    await tab.locator("#container button").first().waitFor();

    await findStack(tab, "#inventory", "Bricks × 64").dblclick();

    await waitForText(tab, "#play-message", /Deposit .*: saved/);
    assert.deepEqual(await tab.locator("#container button:enabled").allTextContents(), ["64"]);
    await findStack(tab, "#container", "Bricks × 64").waitFor();
    await tab.close();
  });

  await context.test("continues a history beyond its first page", async () => {
    const tab = await createPage();
    await joinAsGuest(tab, 15);
    await findStack(tab, "#inventory", "Chest × 4").click();
    await clickLoadedColumn(tab, 1);
    await waitForText(tab, "#play-message", "Place Chest: saved");
    await clickColumn(tab, 1);
    await tab.locator("#container button").first().waitFor();
    for (let count = 64; count > 12; count--)
      await findStack(tab, "#inventory", `Planks × ${count}`).click({ modifiers: ["Shift"] });
    while (!(await tab.evaluate(() => dispatchEvent(new Event("beforeunload", { cancelable: true })))));
    await tab.click("#leave");

    await clickColumn(tab, 1);
    await waitForText(tab, "#history-status", "the newest 50 ");
    await tab.click("#older-history");

    await tab.locator("#history li").nth(52).waitFor();
    assert.equal(await tab.locator("#history li", { hasText: "1 Planks in" }).count(), 52);
    await tab.close();
  });

  await context.test("shows a stored entity, and moves a marker in every frame", async () => {
    const pluginDirectory = join(parentDirectory, "plugins");
    await mkdir(pluginDirectory);
    for (const name of await readdir(EXAMPLE_DIRECTORY))
      if (name.endsWith(".jar")) await copyFile(join(EXAMPLE_DIRECTORY, name), join(pluginDirectory, "survival.jar"));
    await runCommand(`plugins deploy --from ${pluginDirectory}`);
    const tab = await createPage();
    let dropsFirstSlot = false;
    await tab.routeWebSocket(/\/play/, (socket) => {
      const server = socket.connectToServer();
      socket.onMessage((message) => {
        const frame = fromBinary(protocol.ClientFrameSchema, Buffer.from(message));
        if (dropsFirstSlot)
          for (const edit of frame.edits) Object.assign(edit, { actionId: 1800, payload: new Uint8Array(4) });
        server.send(Buffer.from(toBinary(protocol.ClientFrameSchema, frame)));
      });
    });
    await joinAsGuest(tab, 16);
    dropsFirstSlot = true;
    await tab.click("#grant-items");
    await hoverColumn(tab, 0);
    await waitForText(tab, "#pointer-details", /entity \d+, type 1/);
    await tab.click("#leave");

    // Every response has the same time and motion, so only the page's own clock can move the marker.
    await tab.route("**/api/entities*", async (route) => {
      const response = (await (await route.fetch()).json()) as Entities;
      for (const { motion } of response.entities)
        Object.assign(motion, { startTick: 0, segments: [65_536, 0, 0, 2000] });
      await route.fulfill({ json: { ...response, worldMillis: 0 } });
    });
    await tab.waitForResponse(/entities/);
    await tab.waitForResponse(/entities/);
    const images = new Set<string>();
    for (let count = 0; count < 10; count++) {
      await tab.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))));
      images.add(await tab.locator("#map").evaluate((canvas: HTMLCanvasElement) => canvas.toDataURL()));
    }
    assert.ok(images.size >= 8, `imageCount=${images.size}`);
    await tab.unrouteAll({ behavior: "ignoreErrors" });
    await tab.close();
  });

  await context.test("zooms out to the whole world with a bounded number of tiles", async () => {
    const tileUrls = new Set<string>();
    page.on("response", (response) => {
      if (response.url().includes("generated") && response.ok()) tileUrls.add(response.url());
    });
    await Promise.all([page.waitForResponse(/generated\?level=8&x=3&z=3/), page.click("#fit-world")]);
    await waitForText(page, "#scale-text", "zoom in to see edits");
    assert.equal(tileUrls.size, 16);
    assert.deepEqual(pageErrors, []);
  });

  await context.test("stops with the cluster", async () => {
    await runCommand("cluster down");
    await assert.rejects(fetch(address));
    await waitForText(page, "#errors", "the console is not running at this address");
  });
});
