package io.tierflow.simulation;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a class's tests for both ways of admission: by the freshness token that a kill leaves, and
 * by the answers of all voters. The class passes its parameter to {@link Scenario#setKeepsTokens}.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ParameterizedClass(name = "keepsTokens = {0}")
@ValueSource(booleans = {false, true})
@interface WithAndWithoutTokens {}
