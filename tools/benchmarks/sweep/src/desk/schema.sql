-- `tenants` has been filled. Each id is its tenant's number times a million, plus a number that starts from 0.

CREATE TABLE agents (id int PRIMARY KEY, tenant_id int NOT NULL, name text NOT NULL);
CREATE TABLE members (agent_id int, team_id int, PRIMARY KEY (agent_id, team_id));
CREATE TABLE inboxes (id int PRIMARY KEY, team_id int NOT NULL, name text NOT NULL);
CREATE TABLE contacts (
  id int PRIMARY KEY, tenant_id int NOT NULL, name text NOT NULL, email text NOT NULL, is_blocked bool NOT NULL
);
CREATE TABLE conversations (
  id int PRIMARY KEY, inbox_id int NOT NULL, contact_id int NOT NULL, assignee_id int, status text NOT NULL,
  priority int NOT NULL, subject text NOT NULL, updated_at bigint NOT NULL
);
CREATE TABLE messages (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, conversation_id int NOT NULL, author_id int NOT NULL,
  is_draft bool NOT NULL, body text NOT NULL
);
CREATE TABLE tags (id int PRIMARY KEY, tenant_id int NOT NULL, name text NOT NULL);
CREATE TABLE taggings (conversation_id int, tag_id int, tenant_id int NOT NULL, PRIMARY KEY (conversation_id, tag_id));
CREATE TABLE mentions (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, agent_id int NOT NULL, conversation_id int NOT NULL, is_read bool NOT NULL
);

-- A number below `bound` that depends only on `n` and `salt`.
CREATE FUNCTION pick(n int, salt int, bound int) RETURNS int IMMUTABLE RETURN (hashint4(n # (salt << 24)) & 2147483647) % bound;
CREATE FUNCTION word(n int, salt int) RETURNS text IMMUTABLE RETURN
  (ARRAY['Åsa', 'ben', 'Cho', 'dé', 'Eli', 'fa', 'Gus', 'ha', 'Íñi', 'jo', 'Ka', 'lu', 'Mo', 'ne', 'Öz', 'pa'])[1 + pick(n, salt, 16)]
  || (ARRAY['ra', 'mi', 'to', 'ken', 'sha', 'lo', 'vic', 'du'])[1 + pick(n, salt + 1, 8)];

INSERT INTO agents SELECT base + n, id, word(base + n, 1) || ' ' || word(base + n, 3) FROM tenants, generate_series(0, agents - 1) n;
-- Each agent is in two or three of the tenant's four teams, and nobody is in the last.
INSERT INTO members SELECT base + n, base + team FROM tenants, generate_series(0, agents - 1) n, generate_series(0, 2) team
  WHERE team <> n % 4;
INSERT INTO inboxes SELECT base + n, base + n % 4, word(base + n, 5) FROM tenants, generate_series(0, inboxes - 1) n;
INSERT INTO contacts SELECT base + n, id, word(base + n, 7) || ' ' || word(base + n, 9), 'c' || n || '@example.com', n % 50 = 49
  FROM tenants, generate_series(0, contacts - 1) n;
-- The first are the newest, and a tenth are still being worked on.
INSERT INTO conversations SELECT base + n, base + pick(base + n, 11, inboxes), base + pick(base + n, 12, contacts),
    CASE WHEN n % 7 > 0 THEN base + pick(base + n, 13, agents) END,
    CASE WHEN n >= active THEN 'closed' WHEN n % 4 = 0 THEN 'snoozed' ELSE 'open' END, pick(base + n, 14, 4),
    word(base + n, 15) || ' asks about order ' || pick(base + n, 17, 100000) || ' and ' || word(base + n, 18), 1000000000 - n
  FROM tenants, generate_series(0, conversations - 1) n;
INSERT INTO messages (conversation_id, author_id, is_draft, body)
  SELECT base + n, base + pick(base + n, 20 + k, agents), pick(base + n, 24 + k, 8) = 0, repeat(word(base + n, 28 + k) || ' ', 12)
  FROM tenants, generate_series(0, active - 1) n, generate_series(0, 2) k;
INSERT INTO tags SELECT base + n, id, word(base + n, 32) FROM tenants, generate_series(0, 11) n;
INSERT INTO taggings SELECT base + n, base + pick(base + n, 34, 12), id FROM tenants, generate_series(0, active - 1, 2) n;
INSERT INTO mentions (agent_id, conversation_id, is_read) SELECT id, id, k > 3 FROM agents, generate_series(0, 39) k;

CREATE INDEX ON agents (tenant_id);
CREATE INDEX ON inboxes (team_id);
CREATE INDEX ON contacts (tenant_id);
CREATE INDEX ON conversations (inbox_id, status);
CREATE INDEX ON conversations (contact_id);
CREATE INDEX ON conversations (assignee_id);
CREATE INDEX ON messages (conversation_id);
CREATE INDEX ON tags (tenant_id);
CREATE INDEX ON taggings (tenant_id);
CREATE INDEX ON mentions (agent_id);
ANALYZE;
