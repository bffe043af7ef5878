# Versions of stored formats

## Problem

Release 0.1.0 had no way to change a format. Its hand-encoded records had no version, a mutation with an unknown operation
was a delete, an unknown log payload was a no-op, and an unknown log record type quarantined the disk. Elements and
variables were stored as indexes into a graph that was compiled again at each start. Correcting the mapping compiler
changes the set of referenced names, and so would have renamed the variables of running instances.

## A version for records that have none

| Option | Cost | Result |
| --- | --- | --- |
| A new record kind per format | A second read for every missing key, such as each new mailbox | Rejected |
| Optional fields at the end | None, but entries are concatenated inside a record, so they have no end | Rejected |
| A leading version byte | Ambiguous: a level 1 record can start with any byte | Rejected |
| A varint of non-minimal length, `80 + version` then `00` | 2 bytes per record and section | Chosen |

Every level 1 record starts with a minimal varint, so the marker cannot occur in one. A mailbox copies its instance and
channel sections without decoding them, so each section needs its own marker.

## Index tables

The first idea was to compute a table when a partition installs a deployment. That is wrong: a partition that a later
resize creates would use a later compiler, and then receive slots with the old indexes. The gateway computes the table
once, and it is part of the deployment.

The variable table is only a compression and a choice between the hot and the cold record. A name outside it is stored as
text and is still found. The compiler's own analysis can therefore change freely.

Level 1 resources have no table. Keeping the old analysis inside the compiler would tie every correction to it, so
`Level1IndexTable` is a separate, frozen walk over the XML. It gave the same tables as the released jar for all 45 models
at hand that the release compiles, one of which has an expression in every position. It still calls feel-engine's parser;
the stored result of that model guards an upgrade of the library.

## Feature level

The level is in the metadata and in each partition's header, which every entry carries. A leader with outdated metadata
therefore still stops at a header that it cannot support. This build supports only level 2, so it raises a level 1
cluster by itself. That is safe because wire version 2 does not connect to the release. The tests simulate other builds
through the range that a member reports.

A delete without an operation must stay a delete, because level 1 logs contain it. What distinguishes a newer operation is
its unknown protobuf field, so that is what is refused.

The directory's version is raised before anything else is opened. The alternative, after a successful recovery, would
keep a way back after a failed start, but only as long as no recovery ever writes a new format. The release refuses a
converted directory, and the checksums of all files under `disk/` were the same after its attempt.
