/** What clients send: process models, messages and variables, derived from a seed. */
@NullMarked
package io.tierflow.loadtest.workload;

import org.jspecify.annotations.NullMarked;
