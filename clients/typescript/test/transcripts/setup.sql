-- The transcripts run in the order of their names, on this database and the shapes of ../live/shapes.toml.
CREATE TABLE boards (id int PRIMARY KEY, owner text NOT NULL);
CREATE TABLE cards (id int PRIMARY KEY, board int NOT NULL, title text);
INSERT INTO boards VALUES (1, 'ada'), (2, 'ben');
INSERT INTO cards VALUES (1, 1, 'one'), (2, 1, NULL), (9, 2, 'nine');
CREATE TABLE labels (name text PRIMARY KEY, color text);
CREATE TABLE taggings (id int PRIMARY KEY, label_name text);
INSERT INTO labels VALUES ('bug', 'red'), ('idea', 'blue');
INSERT INTO taggings VALUES (1, 'bug');
