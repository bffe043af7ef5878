package io.tierflow.runtime.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. The expected failure is reported as a skipped test. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    runExpectingFailure(
        invocation::proceed, call.getExecutable().getAnnotation(ExpectedFailure.class).message());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, call, context);
  }

  static void runExpectingFailure(Executable test, String expectedMessage) throws Throwable {
    try {
      test.execute();
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause.getMessage() != null && cause.getMessage().contains(expectedMessage)) {
          throw new TestAbortedException("Known issue: " + expectedMessage, failure);
        }
      }
      throw failure;
    }
    throw new AssertionError(
        "The test passed: remove its @ExpectedFailure and its row in the known issues");
  }
}
