// The application's server, which Zero asks what a named query means.
import { createServer } from 'node:http'
import { json } from 'node:stream/consumers'
import { createBuilder, createSchema, number, relationships, string, table } from '@rocicorp/zero'
import { handleQueryRequest } from '@rocicorp/zero/server'

const tasks = table('tasks')
  .columns({
    id: number(),
    project_id: number(),
    assignee_id: number(),
    title: string(),
    status: string(),
    priority: number(),
    version: number(),
    updated_at: number(),
  })
  .primaryKey('id')
const projects = table('projects').columns({ id: number(), team_id: number() }).primaryKey('id')
const memberships = table('memberships')
  .columns({ user_id: number(), team_id: number() })
  .primaryKey('user_id', 'team_id')
const users = table('users').columns({ id: number(), name: string() }).primaryKey('id')
const labels = table('labels').columns({ id: number(), name: string() }).primaryKey('id')
const taggings = table('taggings').columns({ id: number(), task_id: number(), label_id: number() }).primaryKey('id')

const schema = createSchema({
  tables: [tasks, projects, memberships, users, labels, taggings],
  relationships: [
    relationships(tasks, ({ one, many }) => ({
      project: one({ sourceField: ['project_id'], destSchema: projects, destField: ['id'] }),
      assignee: one({ sourceField: ['assignee_id'], destSchema: users, destField: ['id'] }),
      taggings: many({ sourceField: ['id'], destSchema: taggings, destField: ['task_id'] }),
    })),
    relationships(taggings, ({ one }) => ({
      label: one({ sourceField: ['label_id'], destSchema: labels, destField: ['id'] }),
    })),
    relationships(projects, ({ many }) => ({
      members: many({ sourceField: ['team_id'], destSchema: memberships, destField: ['team_id'] }),
    })),
  ],
})

const tasksOf = (user) =>
  createBuilder(schema).tasks.whereExists('project', (project) =>
    project.whereExists('members', (member) => member.where('user_id', user)),
  )

const windowOf = (user) => tasksOf(user).orderBy('updated_at', 'desc').limit(50)
const queries = {
  tasks: tasksOf,
  window: windowOf,
  list: (user) => windowOf(user).related('assignee').related('taggings', (tagging) => tagging.related('label')),
  counts: (user) => tasksOf(user).groupBy('status').count(),
}

createServer(async (request, response) => {
  const query = new URL(request.url, 'http://localhost').searchParams
  const handler = (name, user) => queries[name](user)
  const answer = await handleQueryRequest({ handler, schema, query, body: await json(request), userID: null })
  response.setHeader('content-type', 'application/json').end(JSON.stringify(answer))
}).listen(Number(process.argv[2]), '127.0.0.1')
