# The proxies' configurations refused wide tables, and nginx shunned healthy nodes

## How it showed

`operations/wide-table-cannot-pass-the-shipped-proxies` and `operations/one-503-takes-every-node-out-of-nginx`.

## Cause

`electric-schema` grows with a table's columns, and both proxies kept their default limit on a response's headers. With `http_503` in `proxy_next_upstream`, nginx counted every 503 as a failure of the node, though many are about one request.

## Fix

Both allow 256 KiB of headers, which is enough for 1,599 columns with the longest names in ASCII. nginx tries a 503 once more through `error_page`, which counts no failure.

## Cost

Each buffer that a proxy has in use may take 256 KiB. nginx tries two nodes after a 503, where it tried all, and goes on asking a node that is not ready.

## Tests

`protocol::proxies`.

## Second reading

nginx still refused a URL of over 8 KiB, which a list of a wide table's `columns` can be. It now allows what the node does, and the test asks for 900 columns by name.
