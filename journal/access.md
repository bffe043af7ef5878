# OpenID Connect, the reader and the audit log

## Problem

Static tokens name nobody, and the least role that could read an incident could also cancel an instance. Authorization runs on an I/O thread, before a call exists, so it can wait neither for a provider nor for a disk.

## Verification

| Option | Verdict |
| --- | --- |
| Token introspection | A round trip for each token, and an outage of the provider stops the cluster |
| Nimbus with its `JWKSourceBuilder` | It has refresh and outage tolerance, but fetches on the caller's thread for an unknown key, and keeps nothing across a restart |
| **Nimbus on an immutable key set, which one thread replaces** | Chosen. The set is also stored, so a restart during an outage refuses nobody |

A provider may sign with a new key at once. Its first token cannot wait for the fetch, and 401 would be a wrong answer. It gets `UNAVAILABLE` until a fetch that *began after that key id was first seen* has succeeded.
A rule by the age of the keys was simpler, but refuses a key that appears just after a fetch. The claims are checked first, so foreign and expired tokens get 401 at once and cause no fetch.

A cache by the token's text saves the signature check on later calls. An entry names its key set, so a withdrawn key ends it. Only valid tokens enter it.
Anonymous callers can still cause one signature check per request. The cost of a call with a JWT was not measured.

My first version authenticated an HTTP request twice, as the server did for static tokens: once to decide whether to keep its body, and once for its role. With a key that arrives between the two,
a job's completion would have run without its variables. I found that by reading, before it landed. The filter now has one method.

Role names have the prefix `tierflow-`, because a realm's roles are shared by its applications.

## The reader

`Permission` classifies each call once, for the roles and for the audit. The lists name what is a read and what is a process's own step. Any other call of the client API is a change, so a new command is audited, and closed to readers, without an edit.
`reader.token` is optional, because released security directories lack it.

## The audit log

| Option | Verdict |
| --- | --- |
| The caller in each Raft entry and event | Exact and replicated, but it changes the stored formats and the hot path, and has no denials |
| The node's own log | Its appender blocks the I/O thread |
| One line with the outcome | A node that dies after the commit leaves no trace of the change |
| **A file per node, with a line before and after the call** | Chosen. A full queue refuses audited calls instead of dropping lines |

At first the handler did not wait for the first line's write. [It now does](bugs/kill-drops-audit-records.md).

## The console

The login is the authorization code flow with PKCE, in about 80 lines. The console has no build step and no third-party script, so it uses no library. It never reads a token: the node verifies it like any other.

## Not built

Reloading certificates and static tokens without a rolling restart; `tierflow status` for readers; renewing a token in the commands; tenants.

## Tests

`KeycloakTest` runs the stock Java and Node.js clients and the console against a real Keycloak, through a key's rotation, an outage and a node's restart during it. It passed on its first run.
`JwtVerifierTest` fails without the cache's checks of expiry and key set, and without the stored keys' issuer. `AccessControlTest` fails if an unlisted gateway method counts as a read.
It has three nodes, and workers whose tokens last 5 s. Not tested: a provider with TLS, and any other provider.
