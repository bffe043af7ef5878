package io.tierflow.transport;

import io.netty.handler.ssl.SslContext;

/**
 * Mutual TLS between nodes.
 *
 * @param server must require a client certificate
 * @param client verifies the peer's host name only if it was built with endpoint identification
 */
public record TlsContexts(SslContext server, SslContext client) {}
