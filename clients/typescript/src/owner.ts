// Whose data a client holds, as a reducer: what the app says goes in, and the owner and what becomes of the rows come out.
// Nothing else decides that. The device's store saves rows under this owner, and each write is stamped with it.
//
// Rows go at once if the token or the app's `user` names somebody else. They stay if only the token's other claims change,
// since most such changes alter no query. Only the engine knows which do, so the rows are then *in doubt*, and go unless it
// confirms them soon. Every state carries a label, so these rules also hold for rows that come from a store or a server.

import type { Label, ResumeToken } from "./delta.js"
import { claimsOf, hasSubject, rightsOf } from "./identity.js"

/** The account of an app whose `user` says that nobody is signed in, or cannot say. */
export const NOBODY = "user null"

export interface Owner extends Label {
  /** Whom the last token named. */
  readonly user?: string
  /** The name under which a device's store and other tabs know the rows. There is none until something has said who that is. */
  readonly identity?: string
  /** The last token, unless the app's `user` has changed since it was asked for, so that it may be the former user's. */
  readonly token?: string
  /** Whom the identity belongs to, as tokens name them. If a later token names another, the app's `user` is stale. */
  readonly holder?: string
}

/** What the app says now. */
export interface Sight {
  /** What its `user` says, if it has one. */
  account?: string
  /** Whom its token names, if that has just answered. */
  user?: string
  token: { text?: string; claims?: number; answers: number }
  /** Whether any query has needed a user. With no token, a gateway may then be adding one by a cookie. */
  isPersonal: boolean
  /** It stands for a user whom neither `user` nor a JWT names, so that no other tab and no later visit gets their rows. */
  privateName: string
  /** Whether somebody else may have signed in since the identity was taken, as the token has failed or has taken long. */
  isLate: boolean
  /** Only a device's store needs a holder, so it brings this, and other apps need not bundle it. */
  namesSubject?(user: string, token: string | undefined): boolean
}

export interface Verdict {
  readonly former: Owner
  readonly owner: Owner
  /** Whether the token has just answered. */
  readonly hasToken: boolean
  /** Whether the app's `user` has changed, of which no token may have told yet. */
  readonly isNewAccount: boolean
  readonly rows: "kept" | "doubted" | "withdrawn"
  /** If the identity has changed: whether only by a user's claims, or as it does for another user. */
  readonly identity?: "claims" | "user"
}

export function judge(former: Owner, sight: Sight): Verdict {
  const { account, user, token } = sight
  const isNewAccount = account !== former.account && former.account !== undefined
  const isOther = isNewAccount || (user ?? former.user) !== (former.user ?? user)
  const known = isOther ? undefined : former.claims
  // A token that is not a JWT has no claims to compare, so `user` alone says whose it is.
  const isOpaque = Boolean(user && account && !claimsOf(token.text))
  const claims = isOpaque ? undefined : user === undefined ? known : token.claims
  const isDoubted = !isOpaque && known !== undefined && known !== claims
  const identity = identityOf(former, sight)
  const isOnlyClaims = !account && user === former.user && hasSubject(token.text)
  const change = identity === former.identity ? undefined : isOnlyClaims ? "claims" : "user"
  return {
    former,
    owner: {
      account,
      user: user ?? former.user,
      claims,
      identity,
      token: isNewAccount ? undefined : user === undefined ? former.token : token.text,
      holder: change === "user" ? user || undefined : (former.holder ?? holderIn(sight)),
    },
    hasToken: user !== undefined,
    isNewAccount,
    rows: isOther ? "withdrawn" : isDoubted ? "doubted" : "kept",
    identity: change,
  }
}

/** What the app's `user` has said, as JSON. There is nothing if it has none, or one that cannot answer at once. */
export const nameIn = (account = ""): string | undefined => /^user (.*)/s.exec(account)?.[1]

/** The first token names the holder. A late one counts only if the app's `user` has its `sub`. */
function holderIn({ account, user, token, isLate, namesSubject }: Sight): string | undefined {
  const name = nameIn(account)
  return user && (!name || !isLate || namesSubject?.(name, token.text)) ? user : undefined
}

/** It changes with the person, and not with their organization, unless nothing tells the two apart. */
export function personOf({ account, user, token }: Owner): string | undefined {
  return nameIn(account) ? account : !user || hasSubject(token) ? user : rightsOf(token)
}

function identityOf(former: Owner, { account, token, isPersonal, privateName }: Sight): string | undefined {
  // A new identity erases other users' rows, and `user` cannot wait for the sign-in library as `token` can.
  if (account === NOBODY && former.identity === undefined && token.answers === 0) return
  return account ?? ((token.text ? !claimsOf(token.text) : isPersonal) ? privateName : rightsOf(token.text))
}

/** Whether saved rows are not known to be the owner's. Another token that is no JWT may be another user's. */
export function disowns(owner: Owner, { account, claims }: Label, token: Sight["token"]): boolean {
  if (account && owner.account) return account !== owner.account
  return token.text !== undefined && claims !== undefined && claims !== token.claims
}

/**
 * Whether rows that the engine is not about to confirm are known to be the owner's, under the owner's claims. Offline the
 * token may never come. The app's `user` then says whose they are, and they must agree with any that are `shown`.
 */
export function vouchesFor(owner: Owner, label: ResumeToken, isPersonal: boolean, shown?: ResumeToken): boolean {
  if (label.claims === 0 || label.account !== owner.account) return false
  // A cookie can change unseen.
  if (isPersonal && !label.user && !label.account) return false
  const present = owner.user === undefined ? shown : owner
  return !present || (label.user === present.user && label.claims === present.claims)
}
