# A creation with a repeated tag was refused

**Found by** a model tester who compared the API with Camunda's documentation, which says that duplicates are ignored.

**Cause and fix.** The check counted the distinct tags and compared that with the list's length. Duplicates are now removed first, so they do not count against the limit of 10 either.

**Test.** `HttpServerTest.ignoresRepeatedTags`.
