# FEEL evaluation

All figures were measured on a shared AMD EPYC virtual machine with Temurin 25, unless marked otherwise.

## Problem

A tracking message evaluates about five small expressions, and the whole message has a budget of 100 us. An
earlier measurement put feel-engine's public API at about 3 us and 5 KB per evaluation. Expressions also run on
a partition's event loop, so none may run for long, and the simulator needs repeatable results.

## Speed

| Option | Outcome |
| --- | --- |
| feel-engine's public API | About 3 us (the earlier figure, not repeated here). It validates the tree and merges contexts on every call. |
| Own parser and interpreter | Not built. It would have to match every built-in function and parser quirk. |
| feel-engine's interpreter, called directly | 0.6 to 3.7 us, including JSON conversion and cost metering. Kept as the general path. |
| feel-engine's parser, with direct evaluation of a subset | 16 to 101 ns for scalars. Kept as the first attempt. |

`EvaluationBenchmark`, three alternating rounds, CPU time, 1,024 different variable sets:

| Expression | Direct, ns | Bytes | Interpreter, ns | Bytes |
| --- | --- | --- | --- | --- |
| `shipmentId` | 16-17 | 0 | 620-672 | 2,280 |
| `count + 1` | 45-46 | 48 | 704-825 | 2,578 |
| `modulo(checksum * 31 + value, 1000000007)` | 97-101 | 62 | 2,128-3,727 | 5,754 |
| `kind = "NOTIFY"` | 39-40 | 0 | 650-748 | 2,336 |
| `count < total` | 47-50 | 0 | 882-1,038 | 3,401 |
| `a and b` | 27-36 | 0 | 669-1,304 | 3,351 |
| `order.id` | 177-293 | 664 | 999-1,650 | 3,520 |

The first six rows together fall from at least 5.7 us and 20 KB to under 0.3 us and 110 bytes. Every expression
in the benchmark's three models compiles to direct nodes.

A direct node either returns what feel-engine would return or gives up, and then the interpreter evaluates the
whole expression. So the subset needs no semantics for errors. `DirectEvaluationTest` compares
36,736 results of random expressions. It failed for each of three planted defects: `%` for `floorMod`, a
multiplication that wraps, and comparing escaped strings by their bytes.

### Decimals, lists, contexts and functions

In the `rules` workload, feel-engine took two thirds of the engine's time, because one decimal or list sent a whole expression to it. The subset now has
those, within sizes at which no limit of a value can be reached. `ShipmentBenchmark 800 rules`, both versions at once on a busy machine, fell from 74, 71
and 80 us to 60, 54 and 68. Two of its expressions use dates, and still run in the interpreter.

The comparison with feel-engine, run once with 822,356 results, found one difference: `string(100.00)` keeps its zeros, and direct arithmetic does not. So
`string` is direct only for a stored number. Integer arithmetic lost its own path without intermediate JSON, which would have evaluated nested decimal
operands an exponential number of times. The checksum expression above now takes 245 to 558 ns on a busy machine.

### Contexts with a date

Those two expressions are context literals, in which one entry with a date sent all entries to the interpreter: 60% of the engine's time in `rules`. `MixedContext` evaluates independent entries one by one.
`ShipmentBenchmark 800 rules`, both versions at once on a busy machine, took 53 to 62 us and 37 KB per message instead of 70 to 83 us and 55 KB.

The comparison with feel-engine found that entries are less independent than they look. A long number in one entry decides whether an inexact result in another is rounded, so an inexact entry now gives up. 50,000 random contexts then agreed.

### Long lists

A multi-instance of 500 items that looked each up with `parcels[id = parcelId][1]` took over 9.5 s. The list had 22 KB, and direct nodes read lists only up to 8 KB. In the interpreter each lookup
exceeded the trial's cost, so it ran again on another thread, and its transaction ran again afterwards.

The size limit was meant for values that a node creates. A filter, an index and a projection return parts of their list, so they now read lists of up to 1 MiB. A condition looks up only the entries that it names.
The budget of an expression no longer counts a direct attempt that gives up. The budget of a set of mappings still does, which is up to a fifth more for a long list that the interpreter has to filter again.

## Bounding the cost

A timeout would make results depend on load. Instead, a subclass of the interpreter charges each node, and a
wrapper charges each built-in function before it runs. Counting nodes was not enough:

- Ranges and Cartesian products are built in full before the first iteration, so they are charged first.
- `for i in 1..60 return [partial, partial]` builds a value of exponential size in linear time, because lists
  share items. Sizes are measured with a memo by identity.
- `decimal(1, 999999999)`, `duplicate values`, `string join` and `replace` do far more work than their arguments' size.
- A regular expression is first run on an input that charges per character read. Backtracking that reads nothing,
  as in a chain of `(|)`, escaped this. RE2/J lacks lookarounds and backreferences, and a limit on the count of
  alternatives and quantifiers would refuse ordinary patterns; neither was built. Instead that run inserts an empty
  lookahead at every backtracking point, which calls the input's `length()` and is charged there. The insertion
  needs a tokenizer, so constructs that change the tokenization are removed first (flag x) or refused.
- The parser backtracks exponentially on unclosed brackets. Its parsing library can count rule calls, but only
  through a private method of feel-engine, which is called by a method handle.

Wrong guesses:

- The first budget was 4,000,000 units, so that `for i in 1..100000` would fit. The most expensive warm evaluation then
  took 520 ms, as long as the target for a whole failover. With 1,000,000 units, the worst of ten trial expressions
  takes 114 ms warm and 297 ms cold.
- A depth of 256 nodes seemed safe for a 1 MiB stack. Recursion through `sort` overflowed it first, and `sort`
  catches `Throwable`, so the result was `null` on a small stack and an error on a large one. Calls and loops now
  count four times, and an exceeded limit stays exceeded.

## Other findings

- feel-engine's list of referenced variables omits `a` in `{a: a}`. Since variables are fetched before evaluation,
  using it would have given `null`. The tree is scanned for all references instead.
- `uuid()` cannot be derived from the time alone without giving two instances the same value. It takes its
  bits from the caller.
