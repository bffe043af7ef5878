package io.tierflow.transport;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A validated HOST:PORT, which is safe to log. An IPv6 host is written in brackets. */
record PeerAddress(String host, int port) {
  private static final Pattern SYNTAX =
      Pattern.compile("(?:([\\w.-]{1,253})|\\[([\\w:.%]{2,64})]):([0-9]{1,5})");

  static PeerAddress parseAddress(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "Expected a node address of the form HOST:PORT, but got \""
              + text.replaceAll("[^ -~]", "?")
              + "\"");
    }
    return new PeerAddress(matcher.group(1) != null ? matcher.group(1) : matcher.group(2), port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
