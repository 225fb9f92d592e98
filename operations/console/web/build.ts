// Writes the bundle, which is committed so that building the product needs no Node.js. With --check, only compares it.
import { readFile, writeFile } from "node:fs/promises";
import { build } from "esbuild";

const { outputFiles } = await build({
  absWorkingDir: import.meta.dirname,
  entryPoints: ["src/main.ts"],
  outfile: "../src/main/resources/console/console.js",
  banner: { js: "// Generated from operations/console/web by `npm run build`. Third-party notices: licenses.txt." },
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  write: false,
});

for (const file of outputFiles) {
  if (!process.argv.includes("--check")) {
    await writeFile(file.path, file.text);
  } else if ((await readFile(file.path, "utf8")) !== file.text) {
    console.error(`error: the bundle is stale; run \`npm ci && npm run build\`: file=${file.path}`);
    process.exitCode = 1;
  }
}
