/** Falls back on the last session, as with no network. Without one it keeps trying, and says why the page is empty. */
export async function signIn(user: string): Promise<{ url: string; token: string }> {
  const notice = Object.assign(document.createElement("p"), { role: "alert" })
  for (; ; await new Promise((resolve) => setTimeout(resolve, 1000))) {
    try {
      const response = await fetch(`/sign-in?${new URLSearchParams({ user })}`, { signal: AbortSignal.timeout(10_000) })
      if (!response.ok) throw new Error(`${response.status} ${await response.text()}`)
      const session = await response.json()
      localStorage.setItem(`session ${user}`, JSON.stringify(session))
      notice.remove()
      return session
    } catch (error) {
      const last = localStorage.getItem(`session ${user}`)
      if (last) return JSON.parse(last)
      notice.textContent = `Could not sign in, and will try again: ${(error as Error).message}`
      document.body.prepend(notice)
    }
  }
}
