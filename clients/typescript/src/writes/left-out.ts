// The claims that `4bf6f264` left out when it saved a write's author. This describes saved records, and so must never change.

import { isVolatile } from "../identity.js"

const LAST_WORD =
  /[/_:.-](roles?|rol|permissions?|perms?|per|scopes?|scp|admin|entitlements|features|fea|fpm|flags|plan|pla|tier|amr|acr|aal|mfa|verified|ver|version|at|time|timestamp|expires|nonce|ip|ipaddr|(session|token|request|trace|event)_id)(\/|$)/
const PROFILE =
  /^(\/user_metadata)?\/((given_|family_|middle_|first_|last_|full_|display_|nick|(preferred_)?user)?name|email|phone(_number)?|picture|avatar(_url)?|locale|zoneinfo)(\/|$)/

export function wasLeftOut(path: string): boolean {
  const words = path.replace(/([a-z])([A-Z])/g, "$1_$2").toLowerCase()
  return isVolatile(path.slice(1)) || LAST_WORD.test(words) || PROFILE.test(words)
}
