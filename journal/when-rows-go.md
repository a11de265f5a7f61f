# When rows go

## The problem

Reviews of `abec9e5b` found the client wrong in both directions. An expired token erased all 5,000 rows of a phone, and a firewall's 403 for 15 s erased 8 of 8 kept queries. Yet a user whom the engine refused everything kept the cache, and the demo opened a task that the device had seen leave its list. The core withdrew rows at any second 401, and the cache took any status but `loading` for the engine's answer.

## The rule

Rows go at a change of user, or on a *verdict*: a refusal by the engine or the app's proxy, which has accepted the credentials and does not ask for a later attempt. Every other refusal is an outage. The core decides that once, as `isLost`, and the cache and other tabs read it.

| refusal | counts as | why |
|---|---|---|
| The engine's 403 or 404, or a first sync's 400 | verdict | Removing a shape or a column is a way to revoke it. |
| The engine's 401 | outage | It says that the engine does not know who asks. |
| A 401 with no token | the end of a session | The user had only a cookie. |
| A proxy's 401, 403 or 404 | verdict, but for a 401 to an expired token | The proxy decides access. |
| A gateway's 4xx, or any with `Retry-After` | outage | |

### A refused token

- **Not sending a token that has expired** was rejected. It trusts the device's clock, and does nothing for a changed key.
- **Letting each query resume by itself** was rejected. The first to come back moves the cursor, and the others are withdrawn unless they follow within 2 s.
- **Taking the 401 for a fresh token as a verdict** was rejected. An issuer may have the new key minutes before the engine.

So the whole channel waits, as it does offline. Apps that watched `error` for a 401 still get it, after four refusals, and the pause doubles up to 8 to 16 s. Ten quick attempts were tried first. Tabs that took over from each other then never got as far as the error, and asked too often. The cost is that a user whose issuer has stopped renewing keeps the rows until the app signs them out.

A query that is refused while the others go on cannot stay exact. It is still withdrawn, but the cache takes it first.

### A row that has left

A `delete` does not say whether the row left the filter or the shape.

- **Removing the row from kept queries** was rejected. They could no longer resume, so each task that moved between two columns would cost downloads.
- **Only making the checks due** leaves the row on a device that goes offline at once.
- **Keeping the queries subscribed** would multiply the engine's subscriptions by up to a hundred.
- **One request that checks many handles** would save requests, but the engine would still resume each. It was not built.

So the row is hidden, in a small record beside each kept query that has it, and that query is checked first. It is `partial` meanwhile, since `cached` promises rows that it once had. A row that sorts after the end of a full window has only been pushed out, and is left alone.

Access usually goes by a membership, so one row that leaves suggests others that no open query had. All kept queries therefore become due. A busy board would check without end, so those checks have a budget: 100, which is one round of the default cache, and then one in 10 s. That is at most 360 an hour for a client, beside the hourly 100. These numbers are a judgement, and the load was not measured on a fleet.

## What is left

A revocation that touches no open query is still noticed only by the hourly check. A hidden row stays in the store until its check. A refetch after an edit of a shape still withdraws the rows at once.
