package io.tierflow.engine;

import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Repeats the engine's tests with one step per transaction, which must change no result. */
@Tag("slow")
class TinyBudgetTest {
  @RegisterExtension
  static final BeforeEachCallback BUDGET_SETTER =
      context -> ((EngineFixture) context.getRequiredTestInstance()).cluster.workLimit = 1;

  @Nested
  class ControlFlow extends ControlFlowTest {}

  @Nested
  class Event extends EventTest {}

  @Nested
  class Job extends JobTest {}

  @Nested
  class Request extends RequestTest {}

  @Nested
  class Scope extends ScopeTest {}

  @Nested
  class Message extends MessageTest {}

  @Nested
  class CompetingInstance extends CompetingInstanceTest {}

  @Nested
  class NameOrder extends NameOrderTest {}

  @Nested
  class HeldEffect extends HeldEffectTest {}

  @Nested
  class TimerEntry extends TimerEntryTest {}

  @Nested
  class TimerOrder extends TimerOrderTest {}

  @Nested
  class LateTimer extends LateTimerTest {}

  @Nested
  class InputOrder extends InputOrderTest {}

  @Nested
  class DelayedDelivery extends DelayedDeliveryTest {}

  @Nested
  class ExecutionListener extends ExecutionListenerTest {}

  @Nested
  class TaskListener extends TaskListenerTest {}

  @Nested
  class LoopResult extends LoopResultTest {}

  @Nested
  class InclusiveJoin extends InclusiveJoinTest {}

  @Nested
  class Modification extends ModificationTest {}
}
