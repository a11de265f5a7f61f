-- `firms` has been filled. Each number is its firm's times a million, plus one that starts from 0.
CREATE FUNCTION pick(n int, salt int, bound int) RETURNS int IMMUTABLE RETURN (hashint4(n # (salt << 24)) & 2147483647) % bound;
CREATE FUNCTION place(n int, salt int) RETURNS text IMMUTABLE RETURN
  (ARRAY['Köln', 'Lyon', 'Łódź', 'Oslo', 'Porto', 'Riga', 'Graz', 'Gent'])[1 + pick(n, salt, 8)] || ' ' || pick(n, salt + 1, 90000);
CREATE TYPE stage AS ENUM ('booked', 'loaded', 'delivered', 'lost');

CREATE TABLE access (user_id int, depot_id int, PRIMARY KEY (user_id, depot_id));
CREATE TABLE roles (user_id int, role text, PRIMARY KEY (user_id, role));
CREATE TABLE customers (id int PRIMARY KEY, firm_id int NOT NULL, name varchar(80) NOT NULL);
CREATE TABLE shipments (
  id uuid PRIMARY KEY, depot_id int NOT NULL, customer_id int NOT NULL, stage stage NOT NULL, origin text NOT NULL, destination text NOT NULL,
  weight numeric(8, 2) NOT NULL, tags text[] NOT NULL, details jsonb NOT NULL, booked_at timestamptz NOT NULL, deleted_at timestamptz
);
CREATE TABLE scans (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, shipment_id uuid NOT NULL, note text NOT NULL);
CREATE TABLE documents (id int PRIMARY KEY, firm_id int NOT NULL, owner_id int NOT NULL, is_public bool NOT NULL, title text NOT NULL, edited_at timestamptz NOT NULL);
CREATE TABLE shares (user_id int, document_id int, PRIMARY KEY (user_id, document_id));
CREATE TABLE invoices (id int PRIMARY KEY, firm_id int NOT NULL, customer_id int NOT NULL, amount numeric(10, 2) NOT NULL, due date NOT NULL, is_paid bool NOT NULL);
CREATE TABLE alerts (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, user_id int NOT NULL, body text NOT NULL);

-- Each user has four of the firm's six depots, and nobody has the last.
INSERT INTO access SELECT base + u, base + d FROM firms, generate_series(0, users - 1) u, generate_series(0, 4) d WHERE d <> u % 5;
INSERT INTO roles SELECT base + u, 'finance' FROM firms, generate_series(0, users - 1) u;
INSERT INTO customers SELECT base + n, id, 'Haulage ' || place(base + n, 1) FROM firms, generate_series(0, size / 10 - 1) n;
INSERT INTO shipments SELECT md5((base + n)::text)::uuid, base + pick(base + n, 3, 6), base + pick(base + n, 4, size / 10),
    CASE WHEN n % 997 = 5 THEN 'lost' WHEN n > greatest(size / 20, 100) THEN 'delivered' WHEN n % 2 = 0 THEN 'booked' ELSE 'loaded' END::stage,
    place(base + n, 5), place(base + n, 7), pick(base + n, 9, 100000) / 100.0, ARRAY['t' || pick(base + n, 10, 2000), 'pallet'],
    jsonb_build_object('dock', 'd' || pick(base + n, 11, 2000), 'is_cold', n % 9 = 0), '2026-01-01'::timestamptz - n * interval '1 min',
    CASE WHEN n % 31 = 30 THEN '2026-01-01'::timestamptz END
  FROM firms, generate_series(0, size - 1) n;
INSERT INTO scans (shipment_id, note) SELECT md5((base + n)::text)::uuid, place(base + n, 12 + 2 * k)
  FROM firms, generate_series(0, greatest(size / 20, 100)) n, generate_series(0, 3) k;
INSERT INTO documents SELECT base + n, id, base + pick(base + n, 22, users), n % 3 = 0, 'Customs at ' || place(base + n, 23),
    '2026-01-01'::timestamptz - n * interval '1 min'
  FROM firms, generate_series(0, size / 4 - 1) n;
INSERT INTO shares SELECT DISTINCT base + u, base + pick(base + u, 30 + k, size / 4) FROM firms, generate_series(0, users - 1) u, generate_series(0, 9) k;
INSERT INTO invoices SELECT base + n, id, base + pick(base + n, 41, size / 10), pick(base + n, 42, 900000) / 100.0, '2026-01-01'::date - n % 700, n > size / 40
  FROM firms, generate_series(0, size / 2 - 1) n;
INSERT INTO alerts (user_id, body) SELECT base + u, place(base + u, 44 + k) FROM firms, generate_series(0, users - 1) u, generate_series(0, 14) k;

CREATE INDEX ON customers (firm_id);
CREATE INDEX ON shipments (depot_id);
CREATE INDEX ON shipments (customer_id);
CREATE INDEX ON scans (shipment_id);
CREATE INDEX ON documents (firm_id);
CREATE INDEX ON invoices (firm_id);
CREATE INDEX ON alerts (user_id);
ANALYZE;
