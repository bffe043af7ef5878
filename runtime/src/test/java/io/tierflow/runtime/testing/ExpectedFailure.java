package io.tierflow.runtime.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows one of the known issues. The test asserts the correct behaviour and runs.
 * It fails the build if it passes, or if it fails with another message.
 *
 * <p>Give the assertion that the bug violates a description with {@code as("...")}, and repeat that
 * text in {@link #message}, so that a broken set-up is not mistaken for the bug.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-issue")
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
  /** A part of the message of the failure, or of one of its causes. */
  String message();
}
