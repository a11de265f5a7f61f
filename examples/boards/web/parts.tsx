import type { RowOf } from "@sharedview/client"
import { useQuery } from "@sharedview/client/react"
import { type SubmitEvent, useEffect, useEffectEvent, useState } from "react"

export function Avatar({ user }: { user: RowOf<"users"> | null }) {
  return user && <abbr title={user.name} style={{ background: user.color }}>{user.name[0]}</abbr>
}

/** A text field that is submitted with Enter. React would empty a form with an `action` only later, and erase what was typed meanwhile. */
export function Field({ label, onEnter }: { label: string; onEnter(text: string): void }) {
  function submit(event: SubmitEvent<HTMLFormElement>) {
    event.preventDefault()
    const text = `${new FormData(event.currentTarget).get("text")}`.trim()
    if (text) onEnter(text)
    event.currentTarget.reset()
  }
  return (
    <form onSubmit={submit}>
      <input name="text" placeholder={label} autoComplete="off" required />
    </form>
  )
}

/** A text that is saved with Enter, or by leaving it. It follows other people's changes, except while it is being edited. */
export function EditableText({ label, value, onSave }: { label: string; value: string; onSave(text: string): void }) {
  const [draft, setDraft] = useState<string>()
  function save() {
    if (draft?.trim() && draft !== value) onSave(draft.trim())
    setDraft(undefined)
  }
  // The browser's Back takes the field away, and does not leave it first.
  const saveAtEnd = useEffectEvent(save)
  useEffect(() => () => saveAtEnd(), [])
  return (
    <form onSubmit={(event) => { event.preventDefault(); save() }}>
      <input placeholder={label} value={draft ?? value} onChange={({ target }) => setDraft(target.value)} onBlur={save} autoComplete="off" />
      {/* It keeps its room, or the buttons below would move between the press of a mouse and its release. */}
      <small style={{ visibility: draft === undefined ? "hidden" : "visible" }}>Not saved yet: press Enter.</small>
    </form>
  )
}

export function UserChoice({ none, value, onChange }: { none: string; value: string | null; onChange(id: string | null): void }) {
  return (
    <select aria-label="Assignee" value={value ?? ""} onChange={({ target }) => onChange(target.value || null)}>
      <option value="">{none}</option>
      {useQuery("users").rows.map(({ id, name }) => <option key={id} value={id}>{name}</option>)}
    </select>
  )
}
