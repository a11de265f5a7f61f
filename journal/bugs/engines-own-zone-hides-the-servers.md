# The engine's own time zone hid the server's

## How it showed

A model found it in the second reading of [the refusal of filters that depend on the zone](filters-ignore-the-databases-time-zone.md). Its script is `answers/engines-own-zone-hides-the-servers`. The server was in Tokyo's zone, and the engine's role or URL set UTC. `at >= '2027-01-05'` then lacked a row that the application's sessions found. With that role, a server in UTC whose log had local times got refusals instead.

## Cause

A role's zone hides the server's, and the engine took `log_timezone` for that. It did not know that the URL's `options` hide it too.

## Fix

Where the server's zone is hidden and the database has none of its own, a superuser reads it from the server's command line and files. Any other role cannot know it, so what depends on the zone is refused, with advice to name it by `ALTER DATABASE`. A zone in the URL must be UTC, as the role's must.

## Cost

That refusal also comes on a server in UTC, if the engine's role is no superuser and has a zone of its own. A superuser with such a zone has Postgres read its files once a second, and sees an edit before it is reloaded.

## Tests

`the_zone_of_the_engines_role_or_url_is_never_taken_for_the_servers` in the protocol tests.
