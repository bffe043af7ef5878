package io.tierflow.bpmn.expression;

import static java.util.Objects.requireNonNull;

import fastparse.Parsed;
import fastparse.ParserInputSource;
import fastparse.ParsingRun;
import fastparse.internal.Instrument;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.camunda.feel.impl.parser.FeelParser$;
import org.camunda.feel.syntaxtree.Exp;
import org.camunda.feel.syntaxtree.FunctionInvocation;
import org.camunda.feel.syntaxtree.JavaFunctionInvocation;
import org.camunda.feel.syntaxtree.Ref;
import scala.Function1;
import scala.Product;
import scala.collection.IterableOnce;

/**
 * A FEEL syntax tree within the size limits.
 *
 * @param variableNames the first name of every reference, sorted. It includes names that the
 *     expression binds itself, because feel-engine's exact analysis misses the variable in {@code
 *     {a: a}}.
 * @param readsClock whether it calls {@code now()} or {@code today()}
 * @param readsClusterVariables whether it has a path into {@code camunda.vars}
 */
public record FeelSyntax(
    Exp root,
    List<String> variableNames,
    int nodeCount,
    boolean readsClock,
    boolean readsClusterVariables) {
  static final int MAX_LENGTH = 65_536;
  static final int MAX_TREE_DEPTH = 200;
  private static final int MAX_NODE_COUNT = 50_000;
  private static final int MAX_RULE_DEPTH = 400;
  private static final int BASE_RULE_BUDGET = 20_000;
  private static final int RULE_BUDGET_PER_CHARACTER = 200;
  private static final Set<String> CLOCK_FUNCTIONS = Set.of("now", "today");
  private static final String TOO_DEEP = "it is nested too deeply";

  private static final Function1<ParsingRun<Object>, ParsingRun<Exp>> EXPRESSION_RULE =
      findStartRule("fullExpression");
  private static final Function1<ParsingRun<Object>, ParsingRun<Exp>> UNARY_TESTS_RULE =
      findStartRule("fullUnaryExpression");

  public static FeelSyntax parse(String source) throws InvalidExpressionException {
    return parseRule(source, EXPRESSION_RULE);
  }

  /** Parses an input entry of a decision table. */
  public static FeelSyntax parseUnaryTests(String source) throws InvalidExpressionException {
    return parseRule(source, UNARY_TESTS_RULE);
  }

  private static FeelSyntax parseRule(
      String source, Function1<ParsingRun<Object>, ParsingRun<Exp>> startRule)
      throws InvalidExpressionException {
    if (source.length() > MAX_LENGTH) {
      throw new InvalidExpressionException(
          "it has " + source.length() + " characters; the limit is " + MAX_LENGTH);
    }
    try {
      Parsed<Exp> parsed =
          fastparse.package$.MODULE$.parse(
              ParserInputSource.fromParserInput(source, fastparse.ParserInput::fromString),
              startRule,
              false,
              0,
              new RuleMeter(source.length()));
      if (parsed instanceof Parsed.Success<Exp> success) {
        return scanTree(success.value());
      }
      throw new InvalidExpressionException(
          "syntax error at or after character " + (getFailureIndex(parsed) + 1));
    } catch (LimitExceededException e) {
      throw new InvalidExpressionException(requireNonNull(e.getMessage()));
    } catch (StackOverflowError e) {
      // Chains of filters and paths recurse outside any rule. They also exceed MAX_TREE_DEPTH.
      throw new InvalidExpressionException(TOO_DEEP);
    }
  }

  /** Throws LimitExceededException, unless {@code root} is a part of a parsed tree. */
  static FeelSyntax scanTree(Exp root) {
    TreeScan scan = new TreeScan();
    scan.visitNode(root, 0);
    return new FeelSyntax(
        root,
        List.copyOf(scan.variableNames),
        scan.nodeCount,
        scan.readsClock,
        scan.readsClusterVariables);
  }

  private static int getFailureIndex(Parsed<?> parsed) {
    return ((Parsed.Failure) parsed).index();
  }

  /** The public entry point accepts no {@link Instrument}, so the private start rule is called. */
  @SuppressWarnings("unchecked")
  private static Function1<ParsingRun<Object>, ParsingRun<Exp>> findStartRule(String name) {
    try {
      MethodHandle rule =
          MethodHandles.privateLookupIn(FeelParser$.class, MethodHandles.lookup())
              .findVirtual(
                  FeelParser$.class,
                  name,
                  MethodType.methodType(ParsingRun.class, ParsingRun.class));
      return MethodHandleProxies.asInterfaceInstance(
          Function1.class, rule.bindTo(FeelParser$.MODULE$));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("feel-engine has no rule FeelParser." + name, e);
    }
  }

  /** Bounds the parser, whose backtracking is exponential in the nesting of brackets. */
  private static final class RuleMeter implements Instrument {
    private long remainingRules;
    private int depth;

    RuleMeter(int sourceLength) {
      remainingRules = BASE_RULE_BUDGET + (long) RULE_BUDGET_PER_CHARACTER * sourceLength;
    }

    @Override
    public void beforeParse(String rule, int index) {
      if (++depth > MAX_RULE_DEPTH) {
        throw new LimitExceededException(TOO_DEEP);
      }
      if (--remainingRules < 0) {
        throw new LimitExceededException("it is malformed or nested too deeply to parse");
      }
    }

    @Override
    public void afterParse(String rule, int index, boolean success) {
      depth--;
    }
  }

  /** Walks the Scala case classes and collections of a tree generically. */
  private static final class TreeScan {
    private final SortedSet<String> variableNames = new TreeSet<>();
    private int nodeCount;
    private boolean readsClock;
    private boolean readsClusterVariables;

    void visitNode(Object node, int parentDepth) {
      int depth = parentDepth;
      if (node instanceof Exp) {
        if (++depth > MAX_TREE_DEPTH) {
          throw new LimitExceededException(TOO_DEEP);
        }
        if (++nodeCount > MAX_NODE_COUNT) {
          throw new LimitExceededException("it has more than " + MAX_NODE_COUNT + " operations");
        }
      }
      readsClock |=
          node instanceof FunctionInvocation call && CLOCK_FUNCTIONS.contains(call.function());
      switch (node) {
        case Ref reference -> {
          variableNames.add(reference.names().head());
          readsClusterVariables |= InstanceContext.startsWithEntry(reference, "vars");
        }
        case JavaFunctionInvocation _ ->
            throw new LimitExceededException("external Java functions are not supported");
        case IterableOnce<?> collection -> visitAll(collection.iterator(), depth);
        case Product product -> visitAll(product.productIterator(), depth);
        default -> {}
      }
    }

    private void visitAll(scala.collection.Iterator<?> children, int depth) {
      while (children.hasNext()) {
        visitNode(children.next(), depth);
      }
    }
  }
}
