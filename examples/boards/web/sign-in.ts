/** Keeps trying, and says meanwhile why the page is empty. */
export async function signIn(user: string): Promise<{ url: string; token: string }> {
  const notice = Object.assign(document.createElement("p"), { role: "alert" })
  for (; ; await new Promise((resolve) => setTimeout(resolve, 1000))) {
    try {
      const response = await fetch(`/sign-in?${new URLSearchParams({ user })}`, { signal: AbortSignal.timeout(10_000) })
      if (!response.ok) throw new Error(`${response.status} ${await response.text()}`)
      const session = await response.json()
      notice.remove()
      return session
    } catch (error) {
      notice.textContent = `Could not sign in, and will try again: ${(error as Error).message}`
      document.body.prepend(notice)
    }
  }
}
