// Compiles the client with React Native's Babel preset, and runs it on Hermes. Run `npm ci` in this folder first.

import assert from "node:assert/strict"
import { execFileSync } from "node:child_process"
import { mkdtempSync, rmSync, writeFileSync } from "node:fs"
import { createRequire } from "node:module"
import { tmpdir } from "node:os"
import { dirname, join } from "node:path"
import { after, test } from "node:test"
import { bundle } from "../test/model/bundle.js"

const require = createRequire(import.meta.url)
const folder = mkdtempSync(join(tmpdir(), "hermes-"))
after(() => rmSync(folder, { recursive: true }))

const skip = `${process.platform} ${process.arch}` !== "linux x64" && "the programs are for Linux on x86-64"
const programOf = (name: string, path: string) => join(dirname(require.resolve(`${name}/package.json`)), path)

async function compiled(entry: string, unstable_transformProfile: string): Promise<string> {
  const source = await bundle([], { format: "iife", globalName: "entry", target: "es2022" }, entry)
  const presets = [
    [require("@react-native/babel-preset"), { unstable_transformProfile, enableBabelRuntime: false, dev: false }],
  ]
  const options = { presets, filename: "bundle.js", babelrc: false, configFile: false, compact: false }
  const file = join(folder, "bundle.js")
  writeFileSync(file, require("@babel/core").transformSync(source, options).code)
  return file
}

test("the present compiler takes each entry point", { skip }, async () => {
  const hermesc = programOf("hermes-compiler", "hermesc/linux64-bin/hermesc")
  for (const entry of ["index", "sqlite", "writes", "cache", "react", "react-native"]) {
    const file = await compiled(`src/${entry}.ts`, "hermes-stable")
    execFileSync(hermesc, ["-w", "-emit-binary", "-out", `${file}.hbc`, file])
  }
})

test("an app writes offline, restarts, reads its cache and polls, with only React Native's globals", {
  skip,
}, async () => {
  const file = await compiled("hermes/app.ts", "default")
  const printed = execFileSync(programOf("hermes-engine-cli", "linux64-bin/hermes"), ["-w", file], { encoding: "utf8" })
  assert.deepEqual(printed.trim().split("\n"), [
    "started: live bigint 9007199254740993 é",
    "restarted: cached bigint 9007199254740993 é, bigint 2 offline",
    "by id: partial bigint 2 offline",
    "requests meanwhile: 0",
    "polling: live bigint 9007199254740993 é, bigint 2 offline, bigint 3 polled",
    "pending: 0, sent: 1",
    "owners after signing out: 0",
  ])
})
