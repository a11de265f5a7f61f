import assert from "node:assert/strict"
import { test } from "node:test"
import { changedClaims, standingOf } from "../src/identity.js"
import { sign } from "./helpers.js"

const changed = (former: object, present: object) =>
  changedClaims(standingOf(sign("key", former)), standingOf(sign("key", present)))

test("any claim can name an organization, except those that change at each sign-in", () => {
  assert.deepEqual(changed({ sub: "ada", company: 1 }, { sub: "ada", company: 2 }), ["company"])
  assert.deepEqual(changed({ sub: "ada" }, { sub: "ada", org_id: 1 }), ["org_id"])
  assert.deepEqual(changed({ sid: "a", nonce: 1, o: { id: 1, role: 2 } }, { o: { role: 2, id: 1 }, sid: "b" }), [])
})
