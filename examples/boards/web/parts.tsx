import type { RowOf } from "@sharedview/client"
import { useQuery } from "@sharedview/client/react"

export function Avatar({ user }: { user: RowOf<"users"> | null }) {
  return user && <abbr title={user.name} style={{ background: user.color }}>{user.name[0]}</abbr>
}

/** A text field that is submitted with Enter. */
export function Field({ label, value, onEnter }: { label: string; value?: string; onEnter(text: string): void }) {
  return (
    <form action={(form) => void onEnter(form.get("text") as string)}>
      <input name="text" placeholder={label} defaultValue={value} autoComplete="off" required />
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
