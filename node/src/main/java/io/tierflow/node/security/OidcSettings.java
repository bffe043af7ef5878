package io.tierflow.node.security;

import com.fasterxml.jackson.core.JsonPointer;
import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import java.util.regex.Pattern;

/** Which tokens of an OpenID Connect provider a node accepts, and where they have their roles. */
record OidcSettings(String issuer, String audience, JsonPointer rolesClaim) {
  /** Whoever can change the keys in transit can issue tokens. */
  static final Pattern PROTECTED_URL =
      Pattern.compile(
          "(https://[\\w.:\\[\\]-]+|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?)(/[\\w./~%?=&:@+-]*)?");

  static OidcSettings create(NodeConfig config) {
    if (!PROTECTED_URL.matcher(config.getString(Setting.OIDC_ISSUER)).matches()) {
      throw config.createInvalidValue(
          Setting.OIDC_ISSUER, "an https:// URL, or an http:// URL of localhost");
    }
    if (!config.isSet(Setting.OIDC_AUDIENCE)) {
      throw config.createInvalidValue(Setting.OIDC_AUDIENCE, "a value of the claim 'aud'");
    }
    if (!config.getString(Setting.OIDC_ROLES_CLAIM).startsWith("/")) {
      throw config.createInvalidValue(
          Setting.OIDC_ROLES_CLAIM, "a JSON Pointer, such as /realm_access/roles");
    }
    return new OidcSettings(
        config.getString(Setting.OIDC_ISSUER),
        config.getString(Setting.OIDC_AUDIENCE),
        JsonPointer.compile(config.getString(Setting.OIDC_ROLES_CLAIM)));
  }
}
