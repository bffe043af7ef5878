package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonDocuments;
import java.math.BigDecimal;
import java.util.IdentityHashMap;
import java.util.Map;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValContext;
import org.camunda.feel.syntaxtree.ValList;
import org.camunda.feel.syntaxtree.ValNumber;
import org.camunda.feel.syntaxtree.ValString;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The cost budget of one evaluation. It counts operations, not time, so a result does not depend on
 * the machine. One unit is one list item or {@link #CHARACTERS_PER_UNIT} characters visited, and
 * takes about 25 ns. Each charge also goes to the caller's lookup, which sums those of a whole
 * step.
 */
final class CostMeter implements VariableLookup {
  static final long BUDGET = Expression.MAX_COST;
  static final int STEP_COST = 10;
  static final int CHARACTERS_PER_UNIT = 8;

  /** Of creating or writing one value, beyond its characters. */
  static final int ITEM_COST = 2;

  /** Of adding one entry to a context, which is a persistent ordered map. */
  static final int ENTRY_COST = 10;

  private static final int SCANNED_BYTES_PER_UNIT = 24;
  private static final int COPIED_BYTES_PER_UNIT = 128;

  /** The exponent range of IEEE 754 decimal128, on which FEEL numbers are based. */
  static final int MAX_SCALE = 6_176;

  private static final long MAX_VALUE_SIZE = 600_000;

  /** Leaves one level for the document that holds the value. */
  private static final int MAX_VALUE_DEPTH = JsonDocuments.MAX_NESTING_DEPTH - 1;

  private static final String COST_PROBLEM = "its cost exceeds the limit of " + BUDGET + " units";

  private record Extent(long size, int depth) {}

  /** Containers share items, so an unmemoised traversal could take exponential time. */
  private @Nullable IdentityHashMap<Val, Extent> containerExtents;

  private final VariableLookup lookup;

  private long spent;
  private long trialLimit = Long.MAX_VALUE;
  private boolean hasFailedTrial;
  private @Nullable LimitExceededException failure;

  CostMeter(VariableLookup lookup) {
    this.lookup = lookup;
  }

  long getSpentCost() {
    return spent;
  }

  /** Returns the budget to {@code spentCost}, so that an attempt without a result costs none. */
  void restoreSpentCost(long spentCost) {
    spent = spentCost;
  }

  /** Makes the evaluation abort beyond {@code maxCost}, until {@link #endTrial}. */
  void beginTrial(long maxCost) {
    trialLimit = maxCost;
  }

  /** Returns whether the trial's limit sufficed. Lazy parts of its result may cost more later. */
  boolean endTrial() {
    trialLimit = Long.MAX_VALUE;
    return !hasFailedTrial;
  }

  /** Returns the cost of one pass over raw JSON. */
  static int getScanCost(int byteCount) {
    return byteCount / SCANNED_BYTES_PER_UNIT;
  }

  static int getCopyCost(int byteCount) {
    return byteCount / COPIED_BYTES_PER_UNIT;
  }

  @Override
  public byte @Nullable [] getVariable(String name) {
    return lookup.getVariable(name);
  }

  @Override
  public long nextRandomLong() {
    return lookup.nextRandomLong();
  }

  @Override
  public void recordClockRead() {
    lookup.recordClockRead();
  }

  @Override
  public void chargeCost(long cost) {
    long total = spent + Math.min(cost, BUDGET + 1);
    hasFailedTrial |= failure == null && total > trialLimit && total <= BUDGET;
    requireCondition(total <= Math.min(BUDGET, trialLimit), COST_PROBLEM);
    spent = total;
    try {
      lookup.chargeCost(cost);
    } catch (LimitExceededException e) {
      failure = e;
      throw e;
    }
  }

  /**
   * Aborts unless {@code condition} holds. Repeats an earlier abort, which {@code sort()} catches.
   */
  void requireCondition(boolean condition, String problem) {
    if (!condition && failure == null) {
      failure = new LimitExceededException(problem);
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Checks a value against the limits and returns the cost of traversing it. */
  long measureSize(Val value) {
    return measureExtent(value, 0).size();
  }

  void checkRange(BigDecimal number) {
    requireCondition(
        isInRange(number), "a number has an exponent or a precision above " + MAX_SCALE);
  }

  static boolean isInRange(BigDecimal number) {
    return Math.abs((long) number.scale()) <= MAX_SCALE && number.precision() <= MAX_SCALE;
  }

  private Extent measureExtent(Val value, int level) {
    Extent extent =
        switch (value) {
          case ValString string -> new Extent(measureText(string.value().length()), 0);
          case ValNumber number -> {
            BigDecimal decimal = number.value().bigDecimal();
            checkRange(decimal);
            yield new Extent(measureText(decimal.precision()), 0);
          }
          case ValContext context when context.context() instanceof JsonObject object ->
              new Extent(measureText(object.getByteCount()), object.getDepth());
          case ValList _, ValContext _ -> measureContainer(value, level);
          default -> new Extent(1, 0);
        };
    requireCondition(
        extent.size() <= MAX_VALUE_SIZE,
        "a value exceeds the size limit of " + MAX_VALUE_SIZE + " units");
    checkDepth(extent.depth());
    return extent;
  }

  private Extent measureContainer(Val container, int level) {
    if (containerExtents == null) {
      containerExtents = new IdentityHashMap<>();
    }
    Extent known = containerExtents.get(container);
    if (known != null) {
      return known;
    }
    checkDepth(level);
    long size = 1;
    Iterable<Val> children;
    if (container instanceof ValContext context) {
      Map<String, Val> entries = FeelJson.getEntries(context);
      chargeCost((long) ENTRY_COST * entries.size());
      for (String key : entries.keySet()) {
        size += measureText(key.length());
      }
      children = entries.values();
    } else {
      children = CollectionConverters.asJava(((ValList) container).itemsAsSeq());
    }
    int depth = 1;
    for (Val child : children) {
      chargeCost(1);
      Extent extent = measureExtent(child, level + 1);
      size += extent.size();
      depth = Math.max(depth, extent.depth() + 1);
    }
    Extent extent = new Extent(size, depth);
    containerExtents.put(container, extent);
    return extent;
  }

  private void checkDepth(int depth) {
    requireCondition(
        depth <= MAX_VALUE_DEPTH, "a value is nested deeper than " + MAX_VALUE_DEPTH + " levels");
  }

  private static long measureText(int length) {
    return 1L + length / CHARACTERS_PER_UNIT;
  }
}
