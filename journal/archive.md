# The stores and the format of backups

This was the first format, which no release had. [The finished design](backup.md) keeps the two stores and the manifest, and replaces the chunks of table files.

## Problem

A backup is a base copy of each group and its log up to a [cut](checkpoint-number.md), in a directory or in S3. It must survive an interrupted
writer, name any damaged file before a restore changes anything, and cost little when most tables have not changed.

## Objects

| Option | Result |
| --- | --- |
| One object per table file | A table can exceed the 5 GB of one PUT, so it needs multipart uploads, and someone to abort those of a killed node. Its digest, and so its name, is known only after a whole read |
| **Chunks of 16 MiB, named after their SHA-256** | One PUT each, in bounded memory, from a stream such as `StoreExport`. An unchanged file or a repeated upload costs one lookup per chunk |

A backup of 180 GB has about 11,000 chunks, and its manifest about 450 KB. The manifest is written last, by a conditional write, so a backup
exists whole or not at all. The same conditional write can fence a standby's primary.

`createObject` reports whether the store has the caller's content, not whether this call wrote it. The S3 client repeats a request whose answer was
lost, and would otherwise report its own object as a rival's.

An upload skips a chunk of the right name and size without reading it. A chunk that rots in the store therefore spoils later backups too, until
a verification has named it and it is deleted.

## Clients and servers

The AWS SDK runs on the JDK's `HttpURLConnection`, so it brings no second Netty. Endpoint, region and credentials are always explicit.

Against SeaweedFS 4.18, 20 races of 8 conditional writes took 128 s. The guess that the client waited for `100 Continue` was wrong: without that header
they took 131 s. Each race had exactly one winner. Amazon's own service was not tested; it can answer 409 to a concurrent conditional write, which is
an `IOException` here, and safe to repeat.

## Missing at that time

- The writers of bases and segments, the encoding of a segment, and the restore.
- Parsing a location, and the source of credentials.
- A record of backups in progress. Retention needs it: it must not delete a chunk that a running backup has skipped.
- The removal of the temporary files that a killed writer leaves in a directory.
- The manifest has a term and an index for each end of a segment. A log that `confirm-disk` has forked can repeat both, so a segment also needs its predecessor's checksum.
