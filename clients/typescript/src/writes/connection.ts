/** What `applyWrite` and its handlers need of a client of node-postgres. */
export interface Connection {
  query(sql: string, values?: unknown[]): Promise<{ rows: Record<string, unknown>[]; rowCount: number | null }>
}
