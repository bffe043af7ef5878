package io.tierflow.transport;

import com.google.protobuf.ByteString;
import io.netty.handler.ssl.SslContext;
import java.security.cert.Certificate;
import java.util.List;

/**
 * Mutual TLS between nodes.
 *
 * @param server must require a client certificate
 * @param client verifies the peer's host name only if it was built with endpoint identification
 * @param certificate the one that both contexts present
 * @param operatorTokens a caller whose address this node does not know must have one of them
 */
public record TlsContexts(
    SslContext server,
    SslContext client,
    Certificate certificate,
    List<ByteString> operatorTokens) {
  /** Omits the tokens. */
  @Override
  public String toString() {
    return "TlsContexts";
  }
}
