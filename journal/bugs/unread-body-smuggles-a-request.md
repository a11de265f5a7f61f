# The unread part of a body was taken for a request

## How it showed

`access/post-channel-body-smuggles-a-request`. One `POST /v1/channel` got two responses. Behind HAProxy, which shares its connections among clients, a stranger was then sent a user's rows.

## Cause

The node stops reading that body at the last `open` frame. It then takes the connection from hyper, to write the events itself, and afterwards gave it to a new instance of hyper. Only the old one knew that a body was under way.

## Fix

A connection that is taken from hyper during a request with a body is closed after the response, which says `connection: close`. The rule is in the one place where a connection is taken, so it holds for any route.
Where hyper keeps the connection, it skips an unread body or closes by itself.

## Cost

A channel over POST on HTTP/1.1 takes a new connection each time. Most did already, since a client ends one by hanging up.

## Tests

`attacks::smuggling` hides a request in a counted and in a chunked body, for every kind of route and method.

## Second reading

Read every path on which a connection is taken from hyper: long polls, events, HTTP/1.0, an upgrade with a body, and pipelining. None gives unread bytes to another parser. The script passes. Nothing broke.
