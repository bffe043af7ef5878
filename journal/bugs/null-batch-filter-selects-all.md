# A batch whose only condition was null or an empty list cancelled every instance

- **Found by** an independent test of 0.4.0.
- **Symptom.** `{"processInstanceKey": null}`, `{"$or": []}`, an alternative with only a null field, and an empty `$in` beside `$notIn` each cancelled all instances.
- **Cause.** The parser treated null as absent, and ignored empty lists because the Java client sends them in every filter.
- **Fix.** `BatchFilters` refuses null, and a filter or alternative that has fields but no condition. An empty `$or` or `$in` counts as unset only in a filter that has `$or`, `tags` and `variables`, as each one of the Java client has. Ignoring them beside any real condition was rejected: `{"processDefinitionId": "a", "$or": []}` would cancel a whole process.
- **Cost.** The Java client sends the same bytes for an empty filter and for `orFilters(List.of())`, so both are refused; `state(ACTIVE)` selects all. Its empty `in(...)` beside another condition of the same field, and its empty `orFilters` beside any condition, cannot be told from unset ones.
- **Test.** `BatchSelectionTest`, `BatchContractTest`.
- **No fix is possible for those two.** The clients 8.8.14 and 8.9.0 sent equal headers and equal bodies for `like("a*")` with and without `in(List.of())`, and for a process id with and without `orFilters(List.of())`. Refusing one refuses the other, which for `$or` is every filter of that client. An empty `in(...)` that is its field's only condition has other bytes, and is refused.
