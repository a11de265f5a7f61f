import assert from "node:assert/strict"
import { readFile } from "node:fs/promises"
import { basename } from "node:path"
import { fileURLToPath } from "node:url"
import { type BuildOptions, build, type Plugin } from "esbuild"

/** A file, a text that is in it once, and what takes its place. */
export type Patch = [string, string, string]

/** Bundles a file, given by its path in the package, with some faults planted in the source. */
export async function bundle(patches: Patch[], options: BuildOptions = {}, entry = "src/index.ts"): Promise<string> {
  const unused = new Set(patches)
  const setup: Plugin["setup"] = ({ onLoad }) =>
    onLoad({ filter: /\.ts$/ }, async ({ path }) => {
      let contents = await readFile(path, "utf8")
      for (const patch of patches) {
        const parts = contents.split(patch[1])
        if (patch[0] === basename(path) && parts.length === 2 && unused.delete(patch)) contents = parts.join(patch[2])
      }
      return { contents, loader: "ts" }
    })
  const entryPoints = [fileURLToPath(new URL(`../../${entry}`, import.meta.url))]
  const plugins = [{ name: "patch", setup }]
  const { outputFiles } = await build({ entryPoints, plugins, bundle: true, format: "esm", ...options, write: false })
  assert.deepEqual([...unused], [], "these patches no longer apply")
  return outputFiles![0]!.text
}
