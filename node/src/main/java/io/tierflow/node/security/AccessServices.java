package io.tierflow.node.security;

import io.tierflow.node.config.ConfigException;
import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import io.tierflow.node.console.ConsoleLogin;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the {@link AccessControl} of a node, and owns the threads that it needs. */
public final class AccessServices {
  private final @Nullable ProviderKeys providerKeys;
  private final @Nullable AuditLog auditLog;
  private final AccessControl accessControl;
  private final @Nullable ConsoleLogin consoleLogin;

  AccessServices(NodeConfig config, Tokens tokens) {
    JwtVerifier jwtVerifier = null;
    if (config.isSet(Setting.OIDC_ISSUER)) {
      OidcSettings settings = OidcSettings.create(config);
      providerKeys = new ProviderKeys(settings.issuer());
      jwtVerifier = new JwtVerifier(settings, providerKeys, InstantSource.system());
      consoleLogin =
          config.isSet(Setting.OIDC_CONSOLE_CLIENT)
              ? new ConsoleLogin(
                  URI.create(settings.issuer()), config.getString(Setting.OIDC_CONSOLE_CLIENT))
              : null;
    } else {
      providerKeys = null;
      consoleLogin = null;
    }
    try {
      auditLog =
          config.isSet(Setting.AUDIT_LOG)
              ? new AuditLog(Path.of(config.getString(Setting.AUDIT_LOG)))
              : null;
    } catch (IOException failure) {
      throw new ConfigException("Cannot write the audit-log: " + failure);
    }
    accessControl = new AccessControl(tokens, jwtVerifier, auditLog);
  }

  public AccessControl getAccessControl() {
    return accessControl;
  }

  public @Nullable ConsoleLogin getConsoleLogin() {
    return consoleLogin;
  }

  /** The caller has locked {@code dataDirectory}. */
  public void start(Path dataDirectory, BiConsumer<String, Supplier<Number>> gaugeRegistry) {
    if (providerKeys != null) {
      providerKeys.start(dataDirectory);
      gaugeRegistry.accept("oidc.provider.up", () -> providerKeys.hasLastFetchFailed() ? 0 : 1);
    }
    if (auditLog != null) {
      gaugeRegistry.accept("audit.queued.bytes", auditLog::getQueuedBytes);
    }
  }

  /** Call once no call is served any more. */
  public void stop() {
    if (providerKeys != null) {
      providerKeys.close();
    }
    if (auditLog != null) {
      auditLog.close();
    }
  }
}
