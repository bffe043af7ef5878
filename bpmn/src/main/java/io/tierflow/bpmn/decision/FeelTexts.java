package io.tierflow.bpmn.decision;

import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.FeelSyntax;
import io.tierflow.bpmn.expression.InvalidExpressionException;
import io.tierflow.bpmn.expression.LimitExceededException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.camunda.feel.syntaxtree.ConstNull$;
import org.camunda.feel.syntaxtree.ParsedExpression;
import org.jspecify.annotations.Nullable;
import scala.util.Either;
import scala.util.Right;

/**
 * Parses the FEEL that the library finds in one resource. The library's failures name no element,
 * so an invalid text gets a substitute, and its problem is looked up later. The compiled graph may
 * retain this object, which therefore must not reference the document.
 */
final class FeelTexts {
  private static final int TEXT_BYTES = 256;
  private static final int CHARACTER_BYTES = 4;
  private static final int NODE_BYTES = 128;

  /** {@code problem} is null for a valid text. */
  record Outcome(List<String> variableNames, @Nullable String problem) {}

  private record TextKey(String text, boolean isUnaryTests) {}

  private final Map<TextKey, Outcome> outcomesByText = new HashMap<>();
  private final long maxBytes;
  private long sizeBytes;

  FeelTexts(long initialBytes, long maxBytes) {
    this.sizeBytes = initialBytes;
    this.maxBytes = maxBytes;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns null if the library does not read the text. */
  @Nullable Outcome findOutcome(String text, boolean isUnaryTests) {
    return outcomesByText.get(new TextKey(text, isUnaryTests));
  }

  /** Throws {@link LimitExceededException} once the syntax trees are too large. */
  Either<String, ParsedExpression> parseText(String text, boolean isUnaryTests) {
    TextKey key = new TextKey(text, isUnaryTests);
    try {
      FeelSyntax syntax = isUnaryTests ? FeelSyntax.parseUnaryTests(text) : FeelSyntax.parse(text);
      outcomesByText.put(key, new Outcome(syntax.variableNames(), null));
      sizeBytes +=
          TEXT_BYTES
              + (long) CHARACTER_BYTES * text.length()
              + (long) NODE_BYTES * syntax.nodeCount();
      if (sizeBytes > maxBytes) {
        throw new LimitExceededException(
            "once compiled, it takes more than the limit of " + maxBytes + " bytes");
      }
      return new Right<>(new ParsedExpression(syntax.root(), text));
    } catch (InvalidExpressionException e) {
      String problem =
          text.isEmpty()
              ? "is empty"
              : Expression.quoteText(text) + " is invalid: " + e.getMessage();
      outcomesByText.put(key, new Outcome(List.of(), problem));
      return new Right<>(new ParsedExpression(ConstNull$.MODULE$, text));
    }
  }
}
