package io.tierflow.bpmn.xml;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares a resource's declared encoding with the one that its first bytes show. */
public final class XmlEncoding {
  private static final int MAX_DECLARATION_BYTES = 512;
  private static final Pattern DECLARATION =
      Pattern.compile("(\uFEFF)?<\\?xml\\s[^>]*?encoding\\s*=\\s*[\"']([\\w.-]+)[\"']");
  private static final Pattern UTF_16_NAME = Pattern.compile("(?i)UTF[-_]?16.*|.*UCS-?2|unicode.*");
  private static final Pattern UTF_8_NAME = Pattern.compile("(?i)UTF-?8");

  private XmlEncoding() {}

  /**
   * The parser follows a wrong declaration, and then misreads text or reports an unrelated error.
   */
  public static void checkDeclaration(byte[] xml) throws ModelException {
    for (Charset charset : List.of(UTF_8, UTF_16BE, UTF_16LE)) {
      Matcher matcher =
          DECLARATION.matcher(
              new String(xml, 0, Math.min(xml.length, MAX_DECLARATION_BYTES), charset));
      if (!matcher.lookingAt()) {
        continue;
      }
      String declared = matcher.group(2);
      boolean isUtf16 = !charset.equals(UTF_8);
      boolean hasByteOrderMark = matcher.group(1) != null;
      if (isUtf16 != UTF_16_NAME.matcher(declared).matches()) {
        throw createMismatch(declared, isUtf16 ? "UTF-16" : "UTF-8 or another 8-bit encoding");
      }
      if (!isUtf16
          && hasByteOrderMark
          && !UTF_8_NAME.matcher(declared).matches()
          && hasNonAsciiContent(xml)) {
        throw createMismatch(declared, "UTF-8 with a byte order mark");
      }
    }
  }

  /** Skips the byte order mark. */
  private static boolean hasNonAsciiContent(byte[] xml) {
    return new String(xml, UTF_8).chars().skip(1).anyMatch(unit -> unit > Byte.MAX_VALUE);
  }

  private static ModelException createMismatch(String declared, String actual) {
    return new ModelException(
        "it declares the encoding %s, but is saved as %s; correct the declaration or save it in that encoding"
            .formatted(declared, actual));
  }
}
