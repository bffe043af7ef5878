package io.tierflow.node.console;

import java.net.URI;

/** The OpenID Connect provider, and its public client, with which the console gets a token. */
public record ConsoleLogin(URI issuer, String clientId) {}
