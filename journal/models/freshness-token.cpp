// A model of Raft with admission and the freshness token. See ../freshness-token.md and ../arbiter.md.
// Usage: g++ -O2 -std=c++20 -o model freshness-token.cpp && ./model [option=value ...]
//
// A step is a request to a set of replicas together with their responses. A replica outside the
// set is down or cut off. Admission answers are kept, and are used at any later time.
// With walks=0 the search is exhaustive within the budgets, and stores 64-bit hashes of the states.
#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#define OPTIONS(X)                                                                                 \
  X(nodes, 3) X(spares, 0) X(walks, 0) X(steps, 60) X(seed, 1) X(hash_bits, 28) X(demoted, 0)      \
  /* With 1, the arbiter covers each demotion. With 2, only those of odd nodes. */                  \
  X(arbiter, 0)                                                                                    \
  /* Budgets. A move leaves a copy of the disk and the token on the previous machine. */           \
  X(elections, 1) X(writes, 1) X(changes, 0) X(kills, 1) X(reboots, 0) X(restores, 0) X(moves, 1)  \
  /* Rules. 0 removes one. */                                                                      \
  X(covers_term, 1) X(needs_vouchers, 1) X(needs_catch_up, 1) X(forbids_start_term, 1)             \
  X(revokes_durably, 1) X(clears_at_demotion, 1) X(needs_reported_configuration, 1)                \
  X(clears_at_full_admission, 1) X(needs_current_voucher, 1) X(needs_all_configurations, 1)        \
  X(needs_corroboration, 1) X(needs_half_of_members, 1) X(adopts_revocations, 1)                \
  X(asks_arbiter, 1) X(needs_committed_term, 1) X(inherits_arbiter, 1) X(witnesses_ask_arbiter, 1) \
  X(needs_current_witness, 1) X(witnesses_block_quorums, 1) X(stays_demoted, 1) X(forgets_demoted, 1)
#define DECLARE_OPTION(name, value) int name = value;
struct { OPTIONS(DECLARE_OPTION) } options;

constexpr int MAX_NODES = 5, MAX_ENTRIES = 22;
using NodeSet = uint8_t;

// Each entry repeats the configuration that is in force. `version` counts the changes.
struct Entry {
  uint8_t term, version;
  NodeSet voters, outgoing, announced, members, outgoing_members;
  uint8_t is_arbitrated;
  bool operator==(const Entry &) const = default;
};
struct Log {
  uint8_t length;
  Entry entries[MAX_ENTRIES];
  const Entry &get_last() const { return entries[length - 1]; }
  int get_position() const { return get_last().term << 8 | length; }
  bool is_prefix_of(const Log &other) const {
    return length <= other.length && std::equal(entries, entries + length, other.entries);
  }
  void truncate(int new_length) { std::fill(entries + new_length, entries + MAX_ENTRIES, Entry{}), length = new_length; }
};
struct Disk {
  Log log;
  uint8_t commit_length, term, has_voted, token, recorded_tokens[MAX_NODES];
};
struct Answer {
  uint8_t last_term, length, version, vouches, is_corroborated, is_witness;
  Entry uncommitted[5];
};
struct Node {
  Disk disk, parked_disk;
  uint8_t is_leader, is_admitted, is_damaged, forbidden_term, floor_term, floor_length, floor_version, round, is_corroborated;
  // The record's takeover term as this process has read it, and the newest term that it knows to have a commit.
  uint8_t has_read_record, read_takeover_term, reported_commit_term;
  uint8_t admitted_token, revoked_tokens[MAX_NODES];
  NodeSet answered;
  Entry reported_committed;
  Answer answers[MAX_NODES];
};
struct State {
  Log committed;
  uint8_t elections, writes, changes, kills, reboots, restores, moves, token_count, takeover_term, violation, elected_terms[4];
  Node nodes[MAX_NODES];
};
const char *VIOLATIONS[] = {"", "a committed entry is lost", "a term has two leaders", "an outdated disk is admitted by its token"};
long token_admission_count, witness_admission_count, takeover_count;

// The last `spares` nodes start as learners, and each can replace one member.
int get_replica_count() { return options.nodes - options.spares; }
bool contains(NodeSet set, int index) { return set >> index & 1; }
NodeSet get_voters(const Entry &entry) { return entry.voters | entry.outgoing; }
bool has_majority(NodeSet voters, NodeSet supporters) {
  int count = std::popcount<NodeSet>(voters & supporters);
  return !voters || (2 * count > std::popcount(voters) && (!options.needs_half_of_members || 2 * count > get_replica_count()));
}
bool has_quorum(const Entry &entry, NodeSet supporters) {
  return has_majority(entry.voters, supporters) && has_majority(entry.outgoing, supporters);
}
// Returns the configuration that a takeover counts the votes of, and appends.
Entry include_demoted(Entry entry) {
  return {entry.term, uint8_t(entry.version + 1), entry.members, entry.outgoing_members, 0, entry.members, entry.outgoing_members, 0};
}
NodeSet get_demoted(const Entry &entry) { return (entry.members & ~entry.voters) | (entry.outgoing_members & ~entry.outgoing); }
NodeSet get_unrecorded(const Entry &entry) { return entry.is_arbitrated && options.forgets_demoted ? get_demoted(entry) : 0; }
int get_commit_term(const Node &node) {
  return node.disk.log.entries[(options.needs_committed_term ? node.disk.commit_length : node.disk.log.length) - 1].term;
}
bool excludes_takeover(const Node &node) {
  return node.has_read_record && node.read_takeover_term <= std::max<int>(get_commit_term(node), node.reported_commit_term);
}
bool is_voter(const State &state, int index) { return contains(get_voters(state.nodes[index].disk.log.get_last()), index); }
int get_floor(const Node &node) { return node.floor_term << 8 | node.floor_length; }
bool is_current(const Node &node) { return node.is_admitted && !get_floor(node); }
void clear_records(Node &node) { memset(node.disk.recorded_tokens, 0, MAX_NODES); }
void adopt_term(Node &node, int term) {
  if (term > node.disk.term) node.disk.term = term, node.disk.has_voted = node.is_leader = 0;
}

// Calls `visit` for the newest configuration known as committed, and for all that may follow it.
template <class Visitor> void visit_configurations(const Node &node, Visitor visit) {
  const Entry &own = node.disk.log.entries[node.disk.commit_length - 1];
  const Entry &committed = node.reported_committed.version > own.version ? node.reported_committed : own;
  visit(committed);
  for (int index = node.disk.commit_length; index < node.disk.log.length; index++)
    if (node.disk.log.entries[index].version > committed.version) visit(node.disk.log.entries[index]);
  for (const Answer &answer : node.answers)
    for (const Entry &entry : answer.uncommitted)
      if (entry.version > committed.version) visit(entry);
}
bool has_voucher_quorum(const Node &node, int index, bool needs_corroboration) {
  int committed_version = -1;
  bool result = true;
  visit_configurations(node, [&](const Entry &entry) {
    if (committed_version >= 0 && !options.needs_all_configurations) return;
    if (committed_version < 0) committed_version = entry.version;
    NodeSet vouchers = 1 << index;
    for (int peer = 0; peer < options.nodes; peer++) {
      const Answer &answer = node.answers[peer];
      if (answer.vouches && (answer.is_corroborated || !needs_corroboration) &&
          (answer.version >= committed_version || !options.needs_current_voucher))
        vouchers |= 1 << peer;
    }
    result &= has_quorum(entry, vouchers);
  });
  return result;
}
void admit_node(Node &node, bool forbids_term) {
  node.is_admitted = 1, node.forbidden_term = forbids_term ? node.disk.term : 0;
  node.round = node.answered = node.is_corroborated = 0, node.has_read_record = node.read_takeover_term = node.reported_commit_term = 0;
  node.reported_committed = {};
  memset(node.answers, 0, sizeof node.answers);
}
void admit_by_token(State &state, Node &node) {
  token_admission_count++;
  if (node.admitted_token != node.disk.token) state.violation = 3;
  admit_node(node, options.forbids_start_term);
}
// Returns the replicas whose answers admit a demoted one without those of the other voters, or 0.
NodeSet find_witnesses(const Node &node, int index) {
  NodeSet witnesses = 0;
  for (int peer = 0; peer < options.nodes; peer++) witnesses |= (contains(node.answered, peer) && node.answers[peer].is_witness) << peer;
  bool is_sufficient = excludes_takeover(node) || !options.witnesses_ask_arbiter;
  visit_configurations(node, [&](const Entry &entry) {
    is_sufficient &= entry.is_arbitrated && contains(options.stays_demoted ? entry.members & ~entry.voters : get_demoted(entry), index) &&
                     !(options.witnesses_block_quorums && has_quorum(entry, ~witnesses));
  });
  return is_sufficient ? witnesses : 0;
}
void advance_admission(State &state, int index) {
  Node &node = state.nodes[index];
  node.is_corroborated |= has_voucher_quorum(node, index, false);
  if (has_voucher_quorum(node, index, options.needs_corroboration)) return admit_by_token(state, node);
  NodeSet required = 0;
  visit_configurations(node, [&](const Entry &entry) {
    bool may_have_takeover = entry.is_arbitrated && options.asks_arbiter && !excludes_takeover(node);
    required |= get_voters(may_have_takeover ? include_demoted(entry) : entry) | entry.announced;
  });
  NodeSet witnesses = find_witnesses(node, index);
  if (witnesses) required = witnesses;
  if (required & ~node.answered & ~(1 << index)) return;
  if (!node.round++) return void(node.answered = 0);
  for (int peer = 0; peer < options.nodes; peer++) {
    const Answer &answer = node.answers[peer];
    if (contains(required, peer) && (answer.last_term << 8 | answer.length) > get_floor(node))
      node.floor_term = answer.last_term, node.floor_length = answer.length;
    if (contains(required & ~(1 << index), peer)) node.floor_version = std::max(node.floor_version, answer.version);
  }
  witness_admission_count += witnesses != 0;
  if (options.clears_at_full_admission) clear_records(node);
  node.admitted_token = node.disk.token;
  admit_node(node, true);
}
void query_peer(State &state, int index, int peer_index) {
  Node &node = state.nodes[index], &peer = state.nodes[peer_index];
  const Log &log = peer.disk.log;
  uint8_t &recorded = peer.disk.recorded_tokens[index];
  if (recorded && recorded != node.disk.token) {
    if (!options.revokes_durably) peer.revoked_tokens[index] = recorded;
    recorded = 0;
  }
  Answer &answer = node.answers[peer_index] = {};
  answer.version = log.get_last().version, answer.vouches = recorded != 0;
  answer.is_corroborated = recorded && (peer.is_admitted || peer.is_corroborated);
  answer.is_witness = options.arbiter && (is_current(peer) || !options.needs_current_witness);
  if (options.arbiter) node.reported_commit_term = std::max<int>(node.reported_commit_term, get_commit_term(peer));
  if (is_voter(state, peer_index)) answer.last_term = log.get_last().term, answer.length = log.length;
  Entry committed = log.entries[peer.disk.commit_length - 1];
  for (int count = 0, position = peer.disk.commit_length; position < log.length; position++)
    if (log.entries[position].version != log.entries[position - 1].version) answer.uncommitted[count++] = log.entries[position];
  for (const Entry &entry : {committed, peer.reported_committed})
    if (entry.version > node.reported_committed.version) node.reported_committed = entry;
  for (int other = 0; other < options.nodes && answer.vouches && options.adopts_revocations; other++)
    if (node.disk.recorded_tokens[other] != (other == peer_index ? peer.disk.token : peer.disk.recorded_tokens[other]))
      node.disk.recorded_tokens[other] = 0;
  adopt_term(node, peer.disk.term);
  node.answered |= 1 << peer_index;
}
bool query_peers(State &state, int index, NodeSet peers) {
  for (int peer = 0; peer < options.nodes && !state.nodes[index].is_admitted; peer++)
    if (peer != index && contains(peers, peer)) query_peer(state, index, peer), advance_admission(state, index);
  return true;
}
// A linearizable read of the control group's record.
bool read_record(State &state, int index) {
  Node &node = state.nodes[index];
  node.has_read_record = 1, node.read_takeover_term = state.takeover_term;
  return options.arbiter && !node.is_admitted;
}
bool record_tokens(State &state, int index, NodeSet peers) {
  Node &node = state.nodes[index];
  int version = node.disk.log.get_last().version;
  bool has_configurations = version >= node.floor_version && version == node.disk.log.entries[node.disk.commit_length - 1].version;
  if (!node.is_admitted || !is_voter(state, index) || (get_floor(node) && !has_configurations && options.needs_reported_configuration)) return false;
  peers &= ~get_unrecorded(node.disk.log.get_last()) & ~get_unrecorded(node.disk.log.entries[node.disk.commit_length - 1]);
  for (int peer = 0; peer < options.nodes; peer++)
    if (peer != index && contains(peers & node.disk.log.entries[node.disk.commit_length - 1].members, peer) &&
        (options.needs_catch_up ? is_current(state.nodes[peer]) : state.nodes[peer].is_admitted))
      node.disk.recorded_tokens[peer] = state.nodes[peer].disk.token, node.revoked_tokens[peer] = 0;
  return true;
}

void forget_demoted(Node &node, const Entry &entry) {
  for (int peer = 0; peer < options.nodes; peer++)
    if (contains(get_unrecorded(entry), peer)) node.disk.recorded_tokens[peer] = node.revoked_tokens[peer] = 0;
}
bool append_entry(Node &node, Entry entry) {
  if (node.disk.log.length == MAX_ENTRIES) return false;
  entry.term = node.disk.term, forget_demoted(node, entry);
  node.disk.log.entries[node.disk.log.length++] = entry;
  return true;
}
// An earlier grant than just before the takeover would only make more admissions wait.
bool run_election(State &state, int index, NodeSet peers, bool is_takeover) {
  Node &node = state.nodes[index];
  const Entry entry = is_takeover ? include_demoted(node.disk.log.get_last()) : node.disk.log.get_last();
  if (!state.elections || !is_current(node) || !contains(get_voters(entry), index) || (is_takeover && !node.disk.log.get_last().is_arbitrated)) return false;
  if (is_takeover) state.takeover_term = std::max<int>(state.takeover_term, node.disk.term + 1);
  state.elections--;
  adopt_term(node, node.disk.term + 1), node.disk.has_voted = 1;
  int term = node.disk.term, position = node.disk.log.get_position();
  NodeSet votes = 1 << index;
  for (int peer_index = 0; peer_index < options.nodes; peer_index++) {
    Node &peer = state.nodes[peer_index];
    if (peer_index == index || !contains(peers & get_voters(entry), peer_index)) continue;
    adopt_term(peer, term);
    if (peer.disk.term == term && peer.is_admitted && !peer.disk.has_voted && term > peer.forbidden_term &&
        position >= std::max(peer.disk.log.get_position(), get_floor(peer)))
      peer.disk.has_voted = 1, votes |= 1 << peer_index;
  }
  if (!has_quorum(entry, votes)) return true;
  if (contains(state.elected_terms[term / 8], term % 8)) state.violation = 2;
  state.elected_terms[term / 8] |= 1 << term % 8;
  node.is_leader = 1, takeover_count += is_takeover;
  return append_entry(node, entry);
}
// Sends the entries up to `length`, and commits them if a quorum acknowledges them.
bool replicate_log(State &state, int index, NodeSet peers, int length) {
  Node &node = state.nodes[index];
  if (!node.is_leader) return false;
  Log log = node.disk.log;
  log.truncate(length);
  NodeSet acknowledgements = 1 << index;
  for (int peer_index = 0; peer_index < options.nodes; peer_index++) {
    Node &peer = state.nodes[peer_index];
    if (peer_index == index || !contains(peers, peer_index) || peer.disk.term > node.disk.term) continue;
    adopt_term(peer, node.disk.term);
    if (!log.is_prefix_of(peer.disk.log)) {
      for (int position = 0; position < length; position++) {
        if (log.entries[position] == peer.disk.log.entries[position]) continue;
        if (!contains(get_voters(log.entries[position]), peer_index) && options.clears_at_demotion) clear_records(peer);
        forget_demoted(peer, log.entries[position]);
      }
      peer.disk.log = log;
    }
    peer.disk.commit_length = std::min<int>(peer.disk.log.length, std::max<int>(peer.disk.commit_length, std::min<int>(length, node.disk.commit_length)));
    acknowledgements |= peer.is_admitted << peer_index;
  }
  if (log.get_last().term != node.disk.term || length <= node.disk.commit_length || !has_quorum(node.disk.log.get_last(), acknowledgements)) return true;
  node.disk.commit_length = length;
  if (state.committed.is_prefix_of(log)) state.committed = log;
  else if (!log.is_prefix_of(state.committed)) state.violation = 1;
  return true;
}
bool was_member(const Log &log, int index) {
  return std::any_of(log.entries, log.entries + log.length, [&](const Entry &entry) { return contains(entry.members, index); });
}
bool append_write(State &state, int index) {
  Node &node = state.nodes[index];
  return node.is_leader && state.writes-- && append_entry(node, node.disk.log.get_last());
}
// Appends the next step that demotes, promotes or replaces `peer_index`, or leaves a joint configuration.
bool change_configuration(State &state, int index, int peer_index) {
  Node &node = state.nodes[index];
  Entry next = node.disk.log.get_last();
  const Entry &committed = node.disk.log.entries[node.disk.commit_length - 1];
  if (!node.is_leader || peer_index == index || committed.term != node.disk.term || committed.version != next.version) return false;
  NodeSet peer = 1 << peer_index;
  if (next.outgoing) next.outgoing = 0;
  else if (next.announced & ~next.members && next.members & peer)
    next.outgoing = next.voters, next.voters = (next.voters & ~peer) | next.announced, next.members ^= peer | next.announced, next.announced = 0;
  else if (!(next.members & peer) && (peer_index < get_replica_count() || next.announced || was_member(node.disk.log, peer_index))) return false;
  else if (next.announced == peer) next.outgoing = next.voters, next.voters |= peer, next.announced = 0;
  else if (!state.changes--) return false;
  else if (next.announced) next.announced = 0;
  else if (!(next.voters & peer)) next.announced = peer;
  else if (2 * (std::popcount(next.voters) - 1) > get_replica_count()) next.outgoing = next.voters, next.voters &= ~peer;
  else return false;
  next.version++, next.outgoing_members = next.outgoing ? committed.members : 0;
  bool is_covered = options.arbiter == 1 || (options.arbiter == 2 && peer_index % 2);
  next.is_arbitrated = get_demoted(next) && (get_demoted(committed) && options.inherits_arbiter ? committed.is_arbitrated : is_covered);
  return contains(next.voters, index) && append_entry(node, next);
}

void restart_node(State &state, int index, Disk disk, bool keeps_token) {
  Node &node = state.nodes[index], previous = node;
  node = {};
  node.disk = disk, node.parked_disk = previous.parked_disk;
  node.is_damaged = previous.is_damaged, node.admitted_token = previous.admitted_token;
  if (!keeps_token) {
    node.disk.token = ++state.token_count;
  } else if (!options.needs_vouchers && (is_current(previous) || disk.token != previous.disk.token)) {
    admit_by_token(state, node);
  }
}
// The fault model: fewer than half of the replicas are damaged, until each has caught up.
bool begin_damage(State &state, int index) {
  state.nodes[index].is_damaged = 1;
  return 2 * std::ranges::count_if(state.nodes, [](const Node &node) { return node.is_damaged; }) < get_replica_count();
}
bool kill_process(State &state, int index) {
  if (!state.kills--) return false;
  Node &node = state.nodes[index];
  for (int peer = 0; peer < options.nodes; peer++)
    if (node.revoked_tokens[peer]) node.disk.recorded_tokens[peer] = node.revoked_tokens[peer];
  return restart_node(state, index, node.disk, true), true;
}
bool reboot_machine(State &state, int index) {
  return state.reboots-- && (restart_node(state, index, state.nodes[index].disk, false), true);
}
bool move_node(State &state, int index) {
  Node &node = state.nodes[index];
  if (!state.moves--) return false;
  node.parked_disk = node.disk;
  return restart_node(state, index, node.disk, false), true;
}
// The machine that the node leaves keeps its token too, so the node can alternate between the two.
bool return_to_token(State &state, int index) {
  Node &node = state.nodes[index];
  if (!node.parked_disk.token || !state.restores-- || !begin_damage(state, index)) return false;
  std::swap(node.disk, node.parked_disk);
  return restart_node(state, index, node.disk, true), true;
}
// With `length` 1, the disk is empty.
bool restore_disk(State &state, int index, int length) {
  Disk disk = state.nodes[index].disk;
  if (length > disk.log.length || !state.restores-- || !begin_damage(state, index)) return false;
  bool keeps_token = !options.covers_term && length == disk.log.length;
  disk.log.truncate(length);
  disk.commit_length = std::min<int>(disk.commit_length, length), disk.term = disk.log.get_last().term, disk.has_voted = 0;
  if (state.nodes[index].parked_disk.token) memcpy(disk.recorded_tokens, state.nodes[index].parked_disk.recorded_tokens, MAX_NODES);
  return restart_node(state, index, disk, keeps_token), true;
}
void normalize_state(State &state) {
  for (Node &node : state.nodes) {
    if (node.disk.log.length && node.disk.log.get_position() >= get_floor(node)) node.floor_term = node.floor_length = node.floor_version = 0;
    if (is_current(node) && state.committed.is_prefix_of(node.disk.log)) node.is_damaged = 0;
    if (node.forbidden_term < node.disk.term) node.forbidden_term = 0;
  }
}

enum Action { QUERY, RECORD, ELECT, TAKE_OVER, REPLICATE, REPLICATE_PREFIX, READ, WRITE, CHANGE, KILL, REBOOT, MOVE, RETURN, RESTORE, ACTION_COUNT };
const char *ACTION_NAMES[] = {"queries", "records the tokens of", "campaigns among", "takes over among", "replicates to", "replicates all but one entry to",
                              "reads the record", "appends a write", "changes the role of node", "is killed", "reboots", "moves to another machine",
                              "returns to its old disk and token", "is restored to the log length"};
// `argument` is a NodeSet up to REPLICATE_PREFIX, a node for CHANGE and a log length for RESTORE.
struct Step { int action, index, argument; };

// Leaves `state` undefined if it returns false.
bool apply_step(State &state, Step step) {
  auto [action, index, argument] = step;
  int length = state.nodes[index].disk.log.length;
  bool is_enabled =
      action == QUERY ? !state.nodes[index].is_admitted && query_peers(state, index, argument)
      : action == RECORD ? record_tokens(state, index, argument)
      : action == ELECT ? run_election(state, index, argument, false)
      : action == TAKE_OVER ? run_election(state, index, argument, true)
      : action == READ ? read_record(state, index)
      : action == REPLICATE ? replicate_log(state, index, argument, length)
      : action == REPLICATE_PREFIX ? length > 2 && replicate_log(state, index, argument, length - 1)
      : action == WRITE ? append_write(state, index)
      : action == CHANGE ? change_configuration(state, index, argument)
      : action == KILL ? kill_process(state, index)
      : action == REBOOT ? reboot_machine(state, index)
      : action == MOVE ? move_node(state, index)
      : action == RETURN ? return_to_token(state, index)
                         : restore_disk(state, index, argument);
  if (is_enabled) normalize_state(state);
  return is_enabled;
}
// Node 0 leads term 1, and each replica has recorded the tokens of the others.
State create_initial_state() {
  State state{};
  NodeSet members = (1 << get_replica_count()) - 1;
  state.committed = {1, {{1, 0, members, 0, 0, members}}};
  state.elections = options.elections, state.writes = options.writes, state.changes = options.changes, state.kills = options.kills;
  state.reboots = options.reboots, state.restores = options.restores, state.moves = options.moves, state.token_count = options.nodes;
  for (int index = 0; index < options.nodes; index++) {
    Node &node = state.nodes[index];
    node.disk = {state.committed, 1, 1, 1, uint8_t(index + 1), {}};
    node.is_admitted = 1, node.is_leader = index == 0, node.admitted_token = index + 1;
    for (int peer = 0; peer < get_replica_count() && contains(members, index); peer++)
      node.disk.recorded_tokens[peer] = peer == index ? 0 : peer + 1;
  }
  for (int count = 0; count < 2 * options.demoted; count++) {
    int index = get_replica_count() - 1 - count / 2;
    state.changes += count % 2 == 0, change_configuration(state, 0, index);
    for (int repeat = 0; repeat < 2; repeat++) replicate_log(state, 0, (1 << index) - 1, state.nodes[0].disk.log.length);
  }
  return state;
}
int replay_steps(const std::vector<Step> &steps) {
  State state = create_initial_state();
  for (Step step : steps)
    if (!apply_step(state, step) || state.violation) return state.violation;
  return 0;
}
// Prints `steps` without those that the violation does not need.
[[noreturn]] void report_violation(std::vector<Step> steps) {
  for (size_t previous_size = 0; previous_size != steps.size();) {
    previous_size = steps.size();
    for (size_t position = steps.size(); position--;) {
      std::vector<Step> shorter = steps;
      shorter.erase(shorter.begin() + position);
      if (replay_steps(shorter)) steps = shorter;
    }
  }
  printf("violation after %zu steps: %s\n", steps.size(), VIOLATIONS[replay_steps(steps)]);
  for (auto [action, index, argument] : steps) {
    printf("  node %d %s", index, ACTION_NAMES[action]);
    for (int peer = 0; peer < options.nodes && action <= REPLICATE_PREFIX; peer++)
      if (peer != index && contains(argument, peer)) printf(" %d", peer);
    printf(action == CHANGE || action == RESTORE ? " %d\n" : "\n", argument);
  }
  exit(1);
}

std::vector<uint64_t> visited_hashes;
size_t state_count;
bool mark_visited(const State &state) {
  size_t size = offsetof(State, nodes) + options.nodes * sizeof(Node), mask = visited_hashes.size() - 1;
  uint64_t hash = std::hash<std::string_view>{}({reinterpret_cast<const char *>(&state), size}) | 1;
  size_t slot = hash >> 1 & mask;
  for (; visited_hashes[slot]; slot = (slot + 1) & mask)
    if (visited_hashes[slot] == hash) return false;
  if (++state_count > mask / 10 * 9) puts("too many states for hash_bits"), exit(2);
  return visited_hashes[slot] = hash;
}
void search_states(const State &state, std::vector<Step> &steps) {
  for (int action = 0; action < ACTION_COUNT; action++)
    for (int index = 0; index < options.nodes; index++) {
      int end = action <= REPLICATE_PREFIX ? 1 << options.nodes : action == CHANGE ? options.nodes : action == RESTORE ? state.nodes[index].disk.log.length + 1 : 1;
      for (int argument = action == RESTORE; argument < end; argument++) {
        if (action <= REPLICATE_PREFIX && (contains(argument, index) || (action <= RECORD && std::popcount<unsigned>(argument) != 1))) continue;
        State next = state;
        if (!apply_step(next, {action, index, argument}) || !mark_visited(next)) continue;
        steps.push_back({action, index, argument});
        if (next.violation) report_violation(steps);
        search_states(next, steps);
        steps.pop_back();
      }
    }
}
// Each walk has its own weights. Random single steps rarely complete an admission or a change, so
// it also runs their fault-free sequences among the connected nodes, and omits some of those steps.
void run_walk(std::mt19937_64 &random) {
  constexpr int SERVE = ACTION_COUNT, RECONFIGURE = SERVE + 1, RECONNECT = SERVE + 2;
  std::vector<double> weights = {4, 1, 1, options.arbiter ? 1.0 : 0, 2, 1, options.arbiter ? 1.0 : 0, 1, 1, 2, 0.5, 2, 2, 0.5, 4, 3, 3};
  for (double &weight : weights) weight *= 1 << random() % 3;
  std::discrete_distribution<int> actions(weights.begin(), weights.end());
  State state = create_initial_state();
  std::vector<Step> steps;
  int connected = 31, omission_period = 8 << random() % 6;
  auto try_step = [&](int action, int index, int argument) {
    if (action < KILL && (!contains(connected, index) || random() % omission_period == 0)) return;
    State next = state;
    if (!apply_step(next, {action, index, argument}) || !memcmp(&next, &state, sizeof state)) return;
    state = next, steps.push_back({action, index, argument});
    if (state.violation) report_violation(steps);
  };
  auto try_on_all = [&](int action, int argument) {
    for (int index = 0; index < options.nodes; index++)
      if (action <= RECORD || state.nodes[index].is_leader) try_step(action, index, argument);
  };
  for (int count = 0; count < options.steps; count++) {
    int action = actions(random), index = random() % options.nodes;
    if (action == RECONNECT) {
      connected = random() % 2 ? (random() | random()) % 32 : connected ^ 1 << index;
    } else if (action == SERVE) {
      for (int peer = 0; peer < options.nodes && options.arbiter; peer++) try_step(READ, peer, 0);
      try_on_all(QUERY, connected), try_on_all(QUERY, connected);
      bool has_leader = false;
      for (int peer = 0; peer < options.nodes; peer++) has_leader |= contains(connected, peer) && state.nodes[peer].is_leader;
      if (!has_leader) try_step(options.arbiter && random() % 2 ? TAKE_OVER : ELECT, index, connected);
      try_on_all(REPLICATE, connected);
      if (random() % 2) try_on_all(RECORD, connected);
    } else if (action == RECONFIGURE) {
      auto is_changing = [](const Node &node) { return node.is_leader && (node.disk.log.get_last().outgoing || node.disk.log.get_last().announced); };
      for (int phase = 0; phase < 3 && (phase == 0 || std::ranges::any_of(state.nodes, is_changing)); phase++) {
        if (phase == 1 && index >= get_replica_count()) index = random() % options.nodes;
        if (random() % 3 == 0) connected &= ~(1 << index);
        try_on_all(CHANGE, index), try_on_all(REPLICATE, connected);
      }
    } else {
      try_step(action, index, action == CHANGE ? random() % options.nodes
                              : action == RESTORE ? 1 + random() % state.nodes[index].disk.log.length
                              : random() % 3 ? connected : connected & random());
    }
  }
}

int main(int argument_count, char **arguments) {
  for (std::string_view argument : std::vector<std::string_view>(arguments + 1, arguments + argument_count)) {
#define PARSE_OPTION(name, value) if (argument.starts_with(#name "=")) { options.name = atoi(argument.data() + sizeof #name); continue; }
    OPTIONS(PARSE_OPTION)
    return printf("unknown option: %s\n", argument.data()), 2;
  }
  std::mt19937_64 random(options.seed);
  for (int walk = 0; walk < options.walks; walk++) run_walk(random);
  if (!options.walks) {
    visited_hashes.resize(size_t(1) << options.hash_bits);
    std::vector<Step> steps;
    search_states(create_initial_state(), steps);
  }
  printf("safe: %zu states, %d walks, %ld admissions by token, %ld by witnesses, %ld takeovers\n", state_count, options.walks,
         token_admission_count, witness_admission_count, takeover_count);
}
