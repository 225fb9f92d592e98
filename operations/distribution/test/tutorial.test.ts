// Follows docs/tutorial.md: saves its files, runs its commands in one shell, and acts on its page in Chromium.
import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const ROOT_DIRECTORY = fileURLToPath(new URL("../../..", import.meta.url));
const TEST_TIMEOUT_MILLIS = 900_000;
const PAGE_TIMEOUT_MILLIS = 90_000;
const STEP_PATTERN = new RegExp(
  [
    /`(?<fileName>[\w.]+)`:\n\n```(?:java|html|js)\n(?<fileText>[^]*?)```/,
    /```sh\n(?<commands>[^]*?)```/,
    /```text\n(?<expectedOutput>[^]*?)\n```/,
    /(?<opensPage>Open the address that Vite prints)/,
    /Click \*\*(?<buttonName>\w+)\*\*/,
    /the page shows `(?<expectedText>[^`]+)`/,
  ]
    .map((pattern) => pattern.source)
    .join("|"),
  "g",
);

class Shell {
  /** Standard output and error since the start of the last commands, also those of background processes. */
  private output = "";
  private readonly process;

  constructor(temporaryDirectory: string) {
    this.process = spawn("bash", ["-e", "-o", "pipefail"], {
      cwd: ROOT_DIRECTORY,
      env: { ...process.env, TMPDIR: temporaryDirectory, NO_COLOR: "1" },
      stdio: ["pipe", "pipe", "inherit"],
    });
    this.process.stdout.on("data", (bytes: Buffer) => (this.output += bytes.toString()));
    this.process.stdin.write("exec 2>&1; trap 'kill $(jobs -p) 2>/dev/null' EXIT\n");
  }

  /** Returns the working directory after `commands`. */
  async runCommands(commands: string): Promise<string> {
    this.output = "";
    this.process.stdin.write(`{\n${commands}} </dev/null\necho "finished in $PWD"\n`);
    return this.waitForOutput(/^finished in (.+)\n/m);
  }

  /** Returns the first group of `pattern`. */
  async waitForOutput(pattern: RegExp): Promise<string> {
    for (;;) {
      const match = pattern.exec(this.output);
      if (match) return match[1] ?? "";
      assert.equal(this.process.exitCode, null, `a command failed: output=${this.output}`);
      await new Promise((resolve) => setTimeout(resolve, 100));
    }
  }

  listOutputLines(): string[] {
    return this.output.split("\n").map((line) => line.trim().replace(/ +/g, " "));
  }

  async close(): Promise<void> {
    this.process.stdin.end();
    if (this.process.exitCode === null) await once(this.process, "exit");
    this.process.stdout.destroy();
  }
}

/** The nodes outlive the shell, so a failure or a signal must stop them too. */
function removeClustersAtExit(directory: string): void {
  process.once("exit", () => {
    for (const workDirectory of readdirSync(directory))
      for (const name of ["world", "restored-world"])
        spawnSync(join(ROOT_DIRECTORY, "wildhearth"), [
          "cluster",
          "down",
          "--force",
          "--dir",
          join(directory, workDirectory, name),
        ]);
    rmSync(directory, { recursive: true });
  });
  for (const signal of ["SIGHUP", "SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
}

test("the tutorial works as written", { timeout: TEST_TIMEOUT_MILLIS }, async (context) => {
  const temporaryDirectory = mkdtempSync(join(tmpdir(), "wildhearth-tutorial-"));
  removeClustersAtExit(temporaryDirectory);
  const shell = new Shell(temporaryDirectory);
  context.after(() => shell.close());
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  context.after(() => browser.close());
  const page = await browser.newPage();
  page.setDefaultTimeout(PAGE_TIMEOUT_MILLIS);

  let workingDirectory = ROOT_DIRECTORY;
  const shownTexts: string[] = [];
  for (const { groups = {} } of readFileSync(join(ROOT_DIRECTORY, "docs/tutorial.md"), "utf8").matchAll(STEP_PATTERN)) {
    const { fileName, fileText, commands, expectedOutput, opensPage, buttonName, expectedText } = groups;
    if (fileName && fileText) writeFileSync(join(workingDirectory, fileName), fileText);
    if (commands) workingDirectory = await shell.runCommands(commands);
    if (expectedOutput) {
      const lines = shell.listOutputLines();
      assert.ok(lines.includes(expectedOutput), `expected=${expectedOutput} output=${lines.join("\n")}`);
    }
    if (opensPage) await page.goto(await shell.waitForOutput(/Local: +(http\S+)\n/));
    if (buttonName) await page.getByRole("button", { name: buttonName }).click();
    if (expectedText) {
      await page.getByText(expectedText, { exact: true }).waitFor();
      shownTexts.push(expectedText);
    }
  }

  assert.equal(shownTexts.length, 5, "STEP_PATTERN no longer matches each of the tutorial's checks of the page");
});
