# An export with one address never left a paused node

- **Found by:** an independent test of the first 0.5.0 build.
- **How it showed:** It logged "The stream sent nothing" again and again.
- **Cause:** Each new stream reused the connection that the load balancer had given to that node.
- **Fix:** The end of a stream releases its connection.
- **Cost:** A handshake per stream.
- **Test:** `GrpcEventSourceTest.opensANewConnectionForEachStream`.
