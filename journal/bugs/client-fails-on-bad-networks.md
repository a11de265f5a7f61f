# The client failed on bad networks

[The field reports](../field-reports-at-4bf6f264.md) found these in `4bf6f264`. [The entry on phones](../phones.md) has the designs.

| script in `field/` | cause | fix | test |
|---|---|---|---|
| `proxy-that-buffers-keeps-every-query-loading` | Both transports needed a response that streams. | A long poll | `reachability.test.ts`, and `polls_bring_each_transaction_whole_and_end_by_themselves` |
| `large-commit-never-arrives-if-connections-are-cut` | Only a checkpoint moved the cursor, and nothing counted links that ended before one. | A refetch after three cuts, on a channel or over HTTP | `reachability.test.ts` |
| `first-sync-waits-long-after-a-dead-zone` | Silence was taken for a slow link, so every wait doubled. | Probes | `reachability.test.ts` |
| `gateways-brief-403-ends-a-query-for-good` | Any 4xx was taken for the engine's. | The header `sharedview-refusal` | `reachability.test.ts` |
| `client-cannot-start-with-an-incomplete-url-class` | The client read `URL.protocol`, and gave `URLSearchParams` a list. | It spells parameters itself, byte for byte as before, since saved keys have them. | `reachability.test.ts` |
| `certificate-with-only-a-common-name-is-refused` | webpki never reads the common name. | libpq's rule, on the fields that `x509-parser` gives | `a_common_name_counts_unless_an_alternative_name_has_the_hosts_kind` |

OpenSSL applies an authority's name constraints to a common name, and webpki does not. So the common name counts only if no certificate of the chain or among the roots has such constraints, which accepts less than libpq and never more.
