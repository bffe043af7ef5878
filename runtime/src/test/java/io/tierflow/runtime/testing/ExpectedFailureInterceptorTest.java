package io.tierflow.runtime.testing;

import static io.tierflow.runtime.testing.ExpectedFailureInterceptor.runExpectingFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureInterceptorTest {
  @Test
  void abortsATestThatFailsWithTheExpectedMessage() {
    assertThatThrownBy(() -> runExpectingFailure(() -> fail("the key is lost"), "is lost"))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void failsATestThatFailsWithAnotherMessage() {
    assertThatThrownBy(() -> runExpectingFailure(() -> fail("no leader"), "is lost"))
        .isInstanceOf(AssertionError.class)
        .hasMessage("no leader");
  }

  @Test
  void failsATestThatPasses() {
    assertThatThrownBy(() -> runExpectingFailure(() -> {}, "is lost"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("The test passed");
  }
}
