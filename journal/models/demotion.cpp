// Raft with admission, joint consensus and demotion, in a group of three or five replicas whose disks are
// rolled back or wiped. See ../demotion-in-groups-of-five.md and ../arbiter.md.
// demotion.sh builds it and lists the cases.
//
// A request and its handling are one action. The sender keeps the result (vote, match index, admission answer) and
// uses it at any later time. A node that takes no action is dead or cut off, and any follower may be demoted at any time.
// Safety: all commits are prefixes of one log, and a term has one leader.
// Availability: a fair schedule without faults, among a given set of nodes, commits a new entry.
#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <map>
#include <random>
#include <string>
#include <unordered_map>
#include <vector>

#define OPTIONS(X)                                                                                               \
  /* The initial state: the last `demoted` of `nodes` replicas are demoted. */                                   \
  X(nodes, 5) X(demoted, 0)                                                                                      \
  /* Bounds on the further terms and actions of one run. */                                                      \
  X(terms, 1) X(changes, 0) X(writes, 0) X(restarts, 0) X(rollbacks, 0) X(wipes, 0)                              \
  /* The search: exhaustive, or `walks` random runs. */                                                          \
  X(walks, 0) X(seed, 1) X(hash_bits, 28) X(timeout_seconds, 900) X(check_availability, 0)                       \
  /* Fewer interleavings: an admission is one action, and an append carries the whole log and commits at once. */ \
  X(coarse_actions, 0)                                                                                           \
  /* The rules. 0 removes one. */                                                                                \
  X(enlarged_quorum, 1) X(enlarged_outgoing_quorum, 1) X(voter_minimum, 1) X(announcement, 1)                    \
  X(log_floor, 1) X(resumption, 1) X(damage_limit, 1) X(stable_rounds, 1) X(readmission, 1)                     \
  /* The arbiter, which then covers each demotion, and its rules. */                                             \
  X(arbiter, 0) X(asks_arbiter, 1) X(needs_committed_term, 1) X(witnesses_ask_arbiter, 1)                        \
  X(needs_current_witness, 1) X(witnesses_block_quorums, 1) X(stays_demoted, 1) X(demoted_campaigns, 1)
#define DECLARE_OPTION(name, value) int name = value;
struct { OPTIONS(DECLARE_OPTION) } options;

constexpr int MAX_NODES = 5, MAX_TERM = 15;
using NodeSet = uint8_t;
using LogId = uint16_t;

int count_nodes(int nodes) { return __builtin_popcount(nodes); }
bool contains_node(int nodes, int index) { return nodes >> index & 1; }
NodeSet get_all_nodes() { return (1 << options.nodes) - 1; }
int get_damage_limit() { return (options.nodes - 1) / 2; }

// ---- Logs and configurations ----

// `announced` replicas do not vote yet, but admission waits for them.
struct Configuration { NodeSet voters, outgoing, announced; };

// Logs are interned in a trie. `version` counts configuration entries, and `configuration_log` ends at the last one.
// last_required_version is the newest version in which a replica votes or is announced.
struct Log {
  LogId parent, configuration_log;
  Configuration configuration;
  uint8_t length, term, version, last_required_version[MAX_NODES];
};
std::vector<Log> logs;
std::unordered_map<uint64_t, LogId> child_by_entry;

void discard_logs(size_t retained_count) {
  logs.resize(retained_count);
  std::erase_if(child_by_entry, [&](auto &child) { return child.second >= retained_count; });
}

// An entry without voters is a write, or the first entry of a term.
LogId append_entry(LogId parent, int term, Configuration next = {}) {
  uint64_t key = uint64_t(parent) << 32 | term << 24 | next.voters << 16 | next.outgoing << 8 | next.announced;
  auto [child, is_new] = child_by_entry.try_emplace(key, logs.size());
  if (!is_new) return child->second;
  if (logs.size() == UINT16_MAX) puts("the number of logs exceeds 65535"), exit(2);
  Log log = logs[parent];
  log.parent = parent, log.length++, log.term = term;
  if (next.voters) {
    log.configuration_log = logs.size(), log.configuration = next, log.version++;
    for (int index = 0; index < options.nodes; index++)
      if (contains_node(next.voters | next.outgoing | next.announced, index)) log.last_required_version[index] = log.version;
  }
  logs.push_back(log);
  return child->second;
}

LogId get_prefix(LogId log, int length) {
  while (logs[log].length > length) log = logs[log].parent;
  return log;
}
bool is_prefix(LogId prefix, LogId log) { return get_prefix(log, logs[prefix].length) == prefix; }
int get_position(LogId log) { return logs[log].term << 8 | logs[log].length; }
NodeSet get_all_voters(LogId log) { return logs[log].configuration.voters | logs[log].configuration.outgoing; }
bool is_voter(LogId log, int index) { return contains_node(get_all_voters(log), index); }

// The rule under test: a quorum is a majority of the voters, and is larger than the number of disks that may be damaged.
bool has_set_quorum(NodeSet voters, int supporters, bool is_enlarged) {
  int size = std::max(count_nodes(voters) / 2, is_enlarged ? get_damage_limit() : 0) + 1;
  return count_nodes(voters & supporters) >= std::min(size, count_nodes(voters));
}
bool has_quorum(LogId log, int supporters) {
  const Configuration &configuration = logs[log].configuration;
  return has_set_quorum(configuration.voters, supporters, options.enlarged_quorum) &&
         has_set_quorum(configuration.outgoing, supporters, options.enlarged_quorum && options.enlarged_outgoing_quorum);
}

bool has_no_demoted_member(LogId log) {
  const Configuration &configuration = logs[log].configuration;
  return configuration.voters == get_all_nodes() && !configuration.outgoing;
}

// ---- State ----

enum Role : uint8_t { FOLLOWER, CANDIDATE, LEADER };
enum Violation : uint8_t { NONE, LOST_ENTRY, TWO_LEADERS, STOPS_WITH_ALL_NODES, STOPS_WITH_ALL_VOTERS, STOPS_WITH_ONE_VOTER };
const char *VIOLATION_NAMES[] = {"", "an acknowledged entry is lost", "two leaders in one term",
                                 "no commit with all nodes up", "no commit with all voters up",
                                 "no commit with one voter and the demoted replicas up"};

struct Node {
  LogId log, overwritten_log, committed_log, reported_log[MAX_NODES];
  uint16_t reported_position[MAX_NODES];
  uint8_t match_length[MAX_NODES], reported_version[MAX_NODES];
  uint8_t term, role, commit_length;
  NodeSet votes, answers, absent_answers;
  // The peers whose running process has answered in the previous round, and in this one. A confirmed answer of this round
  // came from the same process as that of the previous one.
  NodeSet previous_processes, current_processes, confirmed_answers;
  // The peers that were admitted and had caught up when they answered in this round.
  NodeSet witnesses;
  // The record's takeover term as this process has read it, and the newest term that it knows to have a commit.
  uint8_t read_takeover_term, commit_term;
  uint16_t has_voted : 1, is_admitted : 1, is_damaged : 1, is_absent : 1, has_asked_arbiter : 1, counts_all_members : 1, padding : 10;
};
struct State {
  LogId acknowledged_log;
  uint16_t elected_terms;
  uint8_t last_term, changes, writes, restarts, rollbacks, wipes, violation, takeover_term, padding[2];
  Node nodes[MAX_NODES];
};
static_assert(sizeof(State) % 8 == 0 && std::has_unique_object_representations_v<State>);

void become_follower(Node &node) {
  node.role = FOLLOWER, node.votes = node.commit_length = node.counts_all_members = 0;
  memset(node.match_length, 0, sizeof node.match_length);
}
void adopt_term(Node &node, int term) {
  if (term > node.term) node.term = term, node.has_voted = 0, become_follower(node);
}
void record_commit(Node &node, LogId log) {
  if (logs[log].version > logs[node.committed_log].version) node.committed_log = logs[log].configuration_log;
  if (options.arbiter) node.commit_term = std::max(node.commit_term, logs[log].term);
}

// ---- Admission ----

int get_floor(const Node &node) { return *std::max_element(node.reported_position, node.reported_position + MAX_NODES); }
void clear_floor(Node &node) { memset(node.reported_position, 0, sizeof node.reported_position); }

bool excludes_takeover(const Node &node) { return node.has_asked_arbiter && node.read_takeover_term <= node.commit_term; }

// A demoted replica needs no answer of a lost voter, if the group cannot have promoted it without a witness.
bool has_enough_witnesses(const Node &node, int index) {
  if (!options.arbiter || !node.witnesses || (options.witnesses_ask_arbiter && !excludes_takeover(node))) return false;
  auto is_sufficient = [&](LogId log) {
    const Configuration &configuration = logs[log].configuration;
    bool is_demoted = !contains_node(configuration.voters, index) ||
                      (!options.stays_demoted && configuration.outgoing && !contains_node(configuration.outgoing, index));
    return is_demoted && !(options.witnesses_block_quorums && has_quorum(log, ~node.witnesses));
  };
  for (int peer = 0; peer < options.nodes; peer++)
    for (LogId log = peer == index ? node.log : node.reported_log[peer]; logs[log].version > logs[node.committed_log].version;
         log = logs[logs[log].configuration_log].parent)
      if (!is_sufficient(log)) return false;
  return is_sufficient(node.committed_log);
}

// The voters and announced replicas of the newest configuration that is known to be committed, and of all later ones.
NodeSet get_required_nodes(const Node &node, int index) {
  if (has_enough_witnesses(node, index)) return node.witnesses;
  const Log &committed = logs[node.committed_log];
  NodeSet required = get_all_voters(node.committed_log) | committed.configuration.announced;
  for (int peer = 0; peer < options.nodes; peer++)
    if (std::max(logs[node.log].last_required_version[peer], node.reported_version[peer]) > committed.version) required |= 1 << peer;
  return options.arbiter && options.asks_arbiter && !excludes_takeover(node) ? get_all_nodes() : required;
}

void admit_node(Node &node, NodeSet answering_nodes) {
  for (int peer = 0; peer < options.nodes; peer++)
    if (!contains_node(answering_nodes, peer)) node.reported_position[peer] = 0;
  node.is_admitted = node.has_voted = 1;
  node.answers = node.absent_answers = node.current_processes = node.confirmed_answers = node.witnesses = 0;
  node.has_asked_arbiter = node.read_takeover_term = 0;
  memset(node.reported_log, 0, sizeof node.reported_log);
  memset(node.reported_version, 0, sizeof node.reported_version);
}

bool is_current(const Node &node) { return node.is_admitted && get_position(node.log) >= get_floor(node); }
bool may_campaign(const Node &node, int index) { return is_current(node) && is_voter(node.log, index); }

void finish_round(Node &node, int index) {
  NodeSet required = get_required_nodes(node, index), present = has_enough_witnesses(node, index) ? ~0 : ~node.absent_answers;
  LogId newest_log = logs[node.log].version > logs[node.committed_log].version ? node.log : node.committed_log;
  if (required & ~(node.answers | 1 << index) || !has_quorum(newest_log, present) || !has_quorum(node.committed_log, present)) return;
  bool is_stable = !(required & ~(node.confirmed_answers | 1 << index));
  node.previous_processes = node.current_processes;
  node.answers = node.absent_answers = node.current_processes = node.confirmed_answers = node.witnesses = 0;
  if (is_stable) admit_node(node, required);
  else clear_floor(node);
}

bool query_peer(State &state, int index, int peer_index) {
  Node &node = state.nodes[index], &peer = state.nodes[peer_index];
  if (node.is_absent || (node.is_admitted && !node.reported_position[peer_index])) return false;
  peer.match_length[index] = 0;
  adopt_term(node, peer.term);
  // The floor only forbids votes, so a safety run omits it on an intact disk.
  bool has_floor = options.log_floor && (node.is_damaged || options.check_availability);
  bool is_same_process = contains_node(node.previous_processes, peer_index);
  int position = has_floor && is_voter(peer.log, peer_index) ? get_position(peer.log) : 0;
  // A restarted peer may have lost its disk after it had passed its entries to one that reported none.
  if (node.is_admitted && !is_same_process && position < node.reported_position[peer_index] && options.readmission)
    return node.is_admitted = node.previous_processes = 0, clear_floor(node), become_follower(node), true;
  node.reported_position[peer_index] = node.is_admitted || is_same_process ? position : 0;
  if (node.is_admitted) return true;
  node.answers |= 1 << peer_index, node.current_processes |= 1 << peer_index;
  node.confirmed_answers = (node.confirmed_answers & ~(1 << peer_index)) | is_same_process << peer_index;
  node.absent_answers = (node.absent_answers & ~(1 << peer_index)) | peer.is_absent << peer_index;
  record_commit(node, peer.committed_log);
  for (int other = 0; other < options.nodes; other++)
    node.reported_version[other] = std::max(node.reported_version[other], logs[peer.log].last_required_version[other]);
  if (options.arbiter) {
    node.commit_term = std::max(node.commit_term, options.needs_committed_term ? peer.commit_term : logs[peer.log].term);
    node.reported_log[peer_index] = logs[peer.log].configuration_log;
    node.witnesses = (node.witnesses & ~(1 << peer_index)) | (!peer.is_absent && (is_current(peer) || !options.needs_current_witness)) << peer_index;
  }
  finish_round(node, index);
  return true;
}

// A linearizable read of the arbiter's record.
bool query_arbiter(State &state, int index) {
  Node &node = state.nodes[index];
  if (!options.arbiter || node.is_admitted || node.is_absent) return false;
  node.has_asked_arbiter = 1, node.read_takeover_term = state.takeover_term;
  return true;
}

bool query_required_peers(State &state, int index) {
  Node &node = state.nodes[index];
  if (node.is_admitted) return false;
  for (int step = 0; step < 5 * options.nodes && !node.is_admitted; step++)
    if (int peer = step % options.nodes; peer != index && contains_node(get_required_nodes(node, index), peer)) query_peer(state, index, peer);
  return node.is_admitted;
}

// A wiped node runs its old identity, empty and not admitted, if a voter that may campaign has no quorum without the wiped ones.
bool resume_identity(State &state, int index, int peer_index) {
  Node &node = state.nodes[index], &peer = state.nodes[peer_index];
  NodeSet present = 0;
  for (int other = 0; other < options.nodes; other++) present |= (state.nodes[other].log || !state.nodes[other].is_damaged) << other;
  if (!options.resumption || !node.is_absent || !may_campaign(peer, peer_index) || !is_voter(peer.log, index) || has_quorum(peer.log, present))
    return false;
  node.is_absent = 0;
  return true;
}

// ---- Elections and replication ----

// A takeover counts the votes of all members. An earlier grant than just before it would only make more admissions wait.
bool start_election(State &state, int index, bool is_takeover) {
  Node &node = state.nodes[index];
  if (!(is_takeover && options.demoted_campaigns ? is_current(node) : may_campaign(node, index)) || node.term >= state.last_term ||
      (is_takeover && (!options.arbiter || has_no_demoted_member(node.log))))
    return false;
  adopt_term(node, node.term + 1);
  node.role = CANDIDATE, node.has_voted = 1, node.votes = 1 << index;
  node.counts_all_members = is_takeover;
  if (is_takeover) state.takeover_term = std::max(state.takeover_term, node.term);
  return true;
}

bool request_vote(State &state, int index, int peer_index) {
  Node &node = state.nodes[index], &peer = state.nodes[peer_index];
  if (node.role != CANDIDATE || !(node.counts_all_members || is_voter(node.log, peer_index)) || peer.is_absent || peer.term > node.term)
    return false;
  adopt_term(peer, node.term);
  if (!peer.is_admitted || peer.has_voted || get_position(node.log) < std::max(get_position(peer.log), get_floor(peer))) return true;
  peer.has_voted = 1, node.votes |= 1 << peer_index;
  if (!has_quorum(node.counts_all_members ? 0 : node.log, node.votes)) return true;
  if (state.elected_terms >> node.term & 1) state.violation = TWO_LEADERS;
  state.elected_terms |= 1 << node.term;
  node.role = LEADER, node.votes = 0, node.log = append_entry(node.log, node.term, {node.counts_all_members ? get_all_nodes() : NodeSet(0)});
  return true;
}

bool replicate_log(State &state, int index, int peer_index, int length) {
  Node &node = state.nodes[index], &peer = state.nodes[peer_index];
  if (node.role != LEADER || peer.term > node.term) return false;
  // A wiped node gets a replica again once no configuration of the leader counts its votes.
  if (peer.is_absent && (is_voter(node.log, peer_index) || is_voter(node.committed_log, peer_index))) return false;
  peer.is_absent = 0;
  adopt_term(peer, node.term);
  become_follower(peer);
  LogId entries = get_prefix(node.log, length);
  length = logs[entries].length;
  if (!is_prefix(entries, peer.log)) {
    if (!is_prefix(peer.log, entries)) peer.overwritten_log = peer.log;
    peer.log = entries;
  }
  // Only entries of the leader's term are counted, so a shorter match is not recorded.
  if (peer.is_admitted && logs[entries].term == node.term && length > node.commit_length)
    node.match_length[peer_index] = std::max<int>(node.match_length[peer_index], length);
  record_commit(peer, get_prefix(entries, node.commit_length));
  return true;
}

bool commit_entries(State &state, int index) {
  Node &node = state.nodes[index];
  if (node.role != LEADER) return false;
  for (LogId log = node.log; logs[log].term == node.term && logs[log].length > node.commit_length; log = logs[log].parent) {
    NodeSet holders = 1 << index;
    for (int peer = 0; peer < options.nodes; peer++) holders |= (node.match_length[peer] >= logs[log].length) << peer;
    if (!has_quorum(node.log, holders)) continue;
    node.commit_length = logs[log].length;
    for (uint8_t &length : node.match_length)
      if (length <= node.commit_length) length = 0;
    record_commit(node, log);
    if (is_prefix(state.acknowledged_log, log)) state.acknowledged_log = log;
    else if (!is_prefix(log, state.acknowledged_log)) state.violation = LOST_ENTRY;
    return true;
  }
  return false;
}

// ---- Changes of the voters ----

bool is_settled(const Node &node) {
  return node.role == LEADER && node.commit_length && logs[logs[node.log].configuration_log].length <= node.commit_length;
}
bool append_configuration(Node &node, Configuration next) { return node.log = append_entry(node.log, node.term, next), true; }

// Demotes or promotes the replicas in `changed`. A promotion is announced first, and does not wait for the catch-up.
bool change_voters(State &state, int index, NodeSet changed) {
  Node &node = state.nodes[index];
  const Configuration current = logs[node.log].configuration;
  NodeSet voters = current.voters ^ changed, promoted = changed & voters;
  int min_voter_count = options.voter_minimum ? options.nodes / 2 + 1 : 2;
  if (!is_settled(node) || current.outgoing || contains_node(changed, index) || count_nodes(voters) < min_voter_count) return false;
  for (int peer = 0; peer < options.nodes; peer++)
    if (contains_node(promoted, peer) && state.nodes[peer].is_absent) return false;
  if (options.announcement && promoted & ~current.announced) return append_configuration(node, {current.voters, 0, promoted});
  return append_configuration(node, {voters, current.voters, 0});
}

// Leaves a joint configuration, or withdraws an announcement.
bool simplify_configuration(State &state, int index) {
  Node &node = state.nodes[index];
  const Configuration current = logs[node.log].configuration;
  return is_settled(node) && (current.outgoing || current.announced) && contains_node(current.voters, index) &&
         append_configuration(node, {current.voters, 0, 0});
}

// ---- Faults ----

void restart_node(State &state, int index, LogId log, int term, LogId committed_log) {
  for (Node &peer : state.nodes)
    if (options.stable_rounds || peer.is_admitted) peer.previous_processes &= ~(1 << index), peer.current_processes &= ~(1 << index);
  Node &node = state.nodes[index];
  const Node previous = node;
  node = Node{};
  node.log = log, node.term = term, node.committed_log = committed_log;
  // The commit index is certain to be on the disk only up to the last committed configuration.
  if (options.arbiter) node.commit_term = logs[committed_log].term;
  node.overwritten_log = previous.overwritten_log, node.is_damaged = previous.is_damaged;
}

// The fault model: fewer than half of the replicas, demoted ones included, have a damaged disk that has not caught up.
bool damage_disk(State &state, int index, LogId log) {
  int damaged_count = 1;
  for (int peer = 0; peer < options.nodes; peer++) damaged_count += peer != index && state.nodes[peer].is_damaged;
  if (options.damage_limit && damaged_count > get_damage_limit()) return false;
  Node &node = state.nodes[index];
  LogId committed_log = log;
  while (!is_prefix(committed_log, node.committed_log)) committed_log = logs[committed_log].parent;
  restart_node(state, index, log, logs[log].term, logs[committed_log].configuration_log);
  node.is_damaged = 1;
  return true;
}

// ---- Actions ----

#define ACTIONS(X) \
  X(QUERY) X(RESUME) X(CAMPAIGN) X(REQUEST_VOTE) X(REPLICATE) X(COMMIT) X(WRITE) X(CHANGE) X(SIMPLIFY) \
  X(ASK_ARBITER) X(TAKE_OVER) X(RESTART) X(ROLL_BACK) X(WIPE)
#define DECLARE_ACTION(name) name,
#define NAME_ACTION(name) #name,
enum ActionKind : uint8_t { ACTIONS(DECLARE_ACTION) ACTION_KIND_COUNT };
const char *ACTION_NAMES[] = {ACTIONS(NAME_ACTION)};

// `peers` is the target of a message or change. ROLL_BACK restores a prefix of the overwritten log if it is not empty.
struct Action { ActionKind kind; uint8_t index; NodeSet peers; uint8_t length; };

bool consume_budget(uint8_t &budget) { return budget && budget--; }

bool execute_action(State &state, Action action) {
  int index = action.index, peer_index = __builtin_ctz(action.peers | 1 << MAX_NODES);
  Node &node = state.nodes[index];
  if (node.is_absent && action.kind != RESUME) return false;
  const Configuration current = logs[node.log].configuration;
  switch (action.kind) {
    case QUERY: return action.peers ? query_peer(state, index, peer_index) : query_required_peers(state, index);
    case ASK_ARBITER: return query_arbiter(state, index);
    case TAKE_OVER: return start_election(state, index, true);
    case RESUME: return resume_identity(state, index, peer_index);
    case CAMPAIGN: return start_election(state, index, false);
    case REQUEST_VOTE: return request_vote(state, index, peer_index);
    case REPLICATE:
      if (!replicate_log(state, index, peer_index, action.length)) return false;
      return options.coarse_actions && commit_entries(state, index), true;
    case COMMIT: return commit_entries(state, index);
    case WRITE: return node.role == LEADER && consume_budget(state.writes) && (node.log = append_entry(node.log, node.term));
    case CHANGE: return (action.peers == current.announced || consume_budget(state.changes)) && change_voters(state, index, action.peers);
    case SIMPLIFY: return (current.outgoing || consume_budget(state.changes)) && simplify_configuration(state, index);
    case RESTART: return consume_budget(state.restarts) && (restart_node(state, index, node.log, node.term, node.committed_log), true);
    case ROLL_BACK:
      return consume_budget(state.rollbacks) && damage_disk(state, index, get_prefix(action.peers ? node.overwritten_log : node.log, action.length));
    case WIPE: return consume_budget(state.wipes) && damage_disk(state, index, 0) && (node.overwritten_log = 0, node.is_absent = 1);
    default: return false;
  }
}

// Drops what can no longer affect a run, so that equivalent states are equal.
void normalize_state(State &state) {
  for (int index = 0; index < options.nodes; index++) {
    Node &node = state.nodes[index];
    if (node.is_admitted && get_position(node.log) >= get_floor(node)) {
      clear_floor(node), node.previous_processes = 0;
      if (is_prefix(state.acknowledged_log, node.log) || !(state.rollbacks || state.wipes || state.restarts)) node.is_damaged = 0;
    }
    for (uint8_t &version : node.reported_version)
      if (version <= logs[node.committed_log].version) version = 0;
    if (!state.rollbacks) node.overwritten_log = 0;
  }
}

// Returns whether `action` is enabled. If not, `state` is unchanged.
bool apply_action(State &state, Action action) {
  State next = state;
  if (!execute_action(next, action)) return false;
  normalize_state(next);
  return memcmp(&next, &state, sizeof state) && (state = next, true);
}

// Returns a superset of the enabled actions.
std::vector<Action> list_actions(const State &state) {
  std::vector<Action> actions;
  actions.reserve(64);
  for (uint8_t index = 0; index < options.nodes; index++) {
    const Node &node = state.nodes[index];
    auto add_action = [&](bool is_possible, ActionKind kind, int peers = 0, int length = 0) {
      if (is_possible) actions.push_back({kind, index, NodeSet(peers), uint8_t(length)});
    };
    bool is_leader = node.role == LEADER;
    add_action(node.is_admitted && node.term < state.last_term, CAMPAIGN);
    add_action(is_leader, COMMIT), add_action(is_leader, SIMPLIFY), add_action(is_leader && state.writes, WRITE);
    add_action(options.arbiter && !node.is_admitted, ASK_ARBITER), add_action(options.arbiter && node.is_admitted, TAKE_OVER);
    add_action(options.coarse_actions, QUERY), add_action(state.restarts, RESTART), add_action(state.wipes, WIPE);
    for (int peer = 0; peer < options.nodes; peer++) {
      if (peer == index) continue;
      add_action(node.is_admitted ? node.reported_position[peer] : !options.coarse_actions, QUERY, 1 << peer);
      add_action(node.is_absent, RESUME, 1 << peer), add_action(node.role == CANDIDATE, REQUEST_VOTE, 1 << peer);
      for (LogId log = node.log; is_leader && log; log = logs[log].parent) {
        add_action(true, REPLICATE, 1 << peer, logs[log].length);
        if (options.coarse_actions || is_prefix(log, state.nodes[peer].log)) break;
      }
    }
    // One change demotes or promotes, but never both.
    NodeSet voters = logs[node.log].configuration.voters;
    for (int changed = 1; is_settled(node) && changed <= get_all_nodes(); changed++)
      add_action(count_nodes(changed) <= 2 && !(changed & voters && changed & ~voters), CHANGE, changed);
    for (int length = 0; state.rollbacks && length <= std::max(logs[node.log].length, logs[node.overwritten_log].length); length++) {
      add_action(length <= logs[node.log].length, ROLL_BACK, 0, length);
      add_action(length <= logs[node.overwritten_log].length && !is_prefix(get_prefix(node.overwritten_log, length), node.log), ROLL_BACK, 1, length);
    }
  }
  return actions;
}

// ---- Availability ----

void replicate_and_commit(State &state, int index, NodeSet live_nodes) {
  for (int repeat = 0; repeat < 2; repeat++) {
    for (int peer = 0; peer < options.nodes; peer++)
      if (peer != index && contains_node(live_nodes, peer)) replicate_log(state, index, peer, logs[state.nodes[index].log].length);
    commit_entries(state, index);
  }
}

// Runs a fair schedule without faults among `live_nodes`. Returns whether a new leader has committed an entry.
bool run_fair_schedule(State &state, NodeSet live_nodes) {
  auto for_each_pair = [&](auto action) {
    for (int index = 0; index < options.nodes; index++)
      for (int peer = 0; peer < options.nodes; peer++)
        if (index != peer && contains_node(live_nodes, index) && contains_node(live_nodes, peer)) action(index, peer);
  };
  state.last_term = MAX_TERM;
  for (int round = 0; round < 10; round++) {
    for_each_pair([&](int index, int peer) { resume_identity(state, index, peer), query_arbiter(state, index), query_peer(state, index, peer); });
    for_each_pair([&](int index, int peer) { adopt_term(state.nodes[index], state.nodes[index].is_absent ? 0 : state.nodes[peer].term); });
    normalize_state(state);
    for (int index = 0; index < options.nodes; index++) {
      State next = state;
      if (!contains_node(live_nodes, index) || !((round > 4 && start_election(next, index, true)) || start_election(next, index, false))) continue;
      for_each_pair([&](int candidate, int peer) { if (candidate == index) request_vote(next, index, peer); });
      replicate_and_commit(next, index, live_nodes);
      if (next.nodes[index].commit_length) return normalize_state(state = next), true;
    }
  }
  return false;
}

Violation check_availability(const State &state) {
  auto can_commit = [&](NodeSet live_nodes) {
    State copy = state;
    return run_fair_schedule(copy, live_nodes);
  };
  const Log acknowledged = logs[state.acknowledged_log];
  NodeSet voters = acknowledged.configuration.voters, absent = 0, unadmitted = 0, informed = 0;
  bool is_final = !acknowledged.configuration.outgoing && !acknowledged.configuration.announced;
  for (int index = 0; index < options.nodes; index++) {
    const Node &node = state.nodes[index];
    absent |= node.is_absent << index, unadmitted |= (!node.is_absent && (!node.is_admitted || get_floor(node))) << index;
    informed |= (logs[node.committed_log].version == acknowledged.version) << index;
    is_final &= logs[node.log].version <= acknowledged.version;
    for (int peer = 0; peer < options.nodes; peer++)
      is_final &= node.reported_version[peer] <= acknowledged.version &&
                  (contains_node(voters, peer) || node.reported_position[peer] <= get_position(state.acknowledged_log));
  }
  // A wiped disk together with a restart of another replica may need an operator.
  if (absent && unadmitted) return NONE;
  if (!can_commit(get_all_nodes())) return STOPS_WITH_ALL_NODES;
  // A grant makes restarts wait for all members, until a voter has synced a commit of its term.
  bool has_grant = state.takeover_term > logs[acknowledged.configuration_log].term;
  if (is_final && !has_grant && informed & voters && !can_commit(voters)) return STOPS_WITH_ALL_VOTERS;
  for (int index = 0; options.arbiter && is_final && !absent && index < options.nodes; index++) {
    bool is_survivor = contains_node(voters & informed & ~unadmitted, index) && !has_quorum(state.acknowledged_log, ~(1 << index)) && !(has_grant && unadmitted);
    // As after any admission, a replica waits for the longest log that it was told of.
    for (int peer = 0; peer < options.nodes; peer++) is_survivor &= get_floor(state.nodes[peer]) <= get_position(state.nodes[index].log);
    if (is_survivor && !can_commit((get_all_nodes() & ~voters) | 1 << index)) return STOPS_WITH_ONE_VOTER;
  }
  return NONE;
}

int find_violation(const State &state) {
  return state.violation || !options.check_availability ? state.violation : check_availability(state);
}

// ---- Search ----

State create_initial_state() {
  logs = {Log{.configuration = {get_all_nodes()}}};
  State state{};
  for (int index = 0; index < options.nodes; index++) state.nodes[index].is_admitted = 1;
  NodeSet live_nodes = get_all_nodes() >> options.demoted;
  run_fair_schedule(state, live_nodes);
  if (options.demoted) {
    change_voters(state, 0, get_all_nodes() & ~live_nodes), replicate_and_commit(state, 0, live_nodes);
    simplify_configuration(state, 0), replicate_and_commit(state, 0, live_nodes);
  }
  state.last_term = state.nodes[0].term + options.terms, state.changes = options.changes, state.writes = options.writes;
  state.restarts = options.restarts, state.rollbacks = options.rollbacks, state.wipes = options.wipes;
  return state;
}

std::string format_nodes(int nodes) {
  std::string text;
  for (int index = 0; index < MAX_NODES; index++)
    if (contains_node(nodes, index)) text += 'A' + index;
  return text;
}

// Removes each action that the violation does not need, and prints the others.
void print_counterexample(const State &initial, std::vector<Action> trace) {
  auto replay_trace = [&](const std::vector<Action> &actions) {
    State state = initial;
    for (Action action : actions) apply_action(state, action);
    return find_violation(state);
  };
  for (size_t previous_size = 0; previous_size != trace.size();) {
    previous_size = trace.size();
    for (size_t position = trace.size(); position-- > 0;) {
      std::vector<Action> shorter = trace;
      shorter.erase(shorter.begin() + position);
      if (replay_trace(shorter)) trace = shorter;
    }
  }
  printf("FAIL: %s\n", VIOLATION_NAMES[replay_trace(trace)]);
  State state = initial;
  for (Action action : trace) {
    apply_action(state, action);
    const Node &node = state.nodes[action.kind == REPLICATE ? __builtin_ctz(action.peers) : action.index];
    const Configuration configuration = logs[node.log].configuration;
    printf("    %c %-12s %-2s term %d, %d entries, voters %s, outgoing %s, announced %s\n", 'A' + action.index, ACTION_NAMES[action.kind],
           action.kind == ROLL_BACK ? "" : format_nodes(action.peers).c_str(), node.term, logs[node.log].length,
           format_nodes(configuration.voters).c_str(), format_nodes(configuration.outgoing).c_str(), format_nodes(configuration.announced).c_str());
  }
}

// Samples bounds that are too large to enumerate. Each walk draws a weight for each kind of action, and for each
// directed link, which it draws again from time to time. That keeps messages delayed for long.
int run_random_walks(const State &initial) {
  std::mt19937_64 random(options.seed);
  const size_t initial_log_count = logs.size();
  for (int walk = 0; walk < options.walks; walk++) {
    double kind_weights[ACTION_KIND_COUNT], link_weights[MAX_NODES][MAX_NODES + 1];
    for (double &weight : kind_weights) weight = 1 << random() % 4;
    kind_weights[CAMPAIGN] *= 0.03, kind_weights[CHANGE] *= 0.3, kind_weights[WRITE] *= 0.1, kind_weights[COMMIT] *= 4, kind_weights[TAKE_OVER] *= 0.03;
    kind_weights[RESTART] *= 0.005, kind_weights[WIPE] *= 0.005, kind_weights[ROLL_BACK] *= 0.002;
    State state = initial;
    std::vector<Action> trace;
    for (int step = 0; step < 300; step++) {
      if (step == 0 || random() % 24 == 0) {
        NodeSet side = random() & random();
        for (int index = 0; index < MAX_NODES; index++)
          for (int peer = 0; peer <= MAX_NODES; peer++)
            link_weights[index][peer] = peer < MAX_NODES && (contains_node(side, index) != contains_node(side, peer) || random() % 8 == 0) ? 0.002 : 1;
      }
      std::vector<Action> actions = list_actions(state);
      std::vector<double> weights;
      for (Action action : actions)
        weights.push_back(kind_weights[action.kind] *
                          (action.kind > REPLICATE ? 1 : link_weights[action.index][__builtin_ctz(action.peers | 1 << MAX_NODES)]));
      bool is_applied = false;
      for (size_t attempt = 0; attempt < actions.size() && !is_applied; attempt++) {
        size_t choice = std::discrete_distribution<size_t>(weights.begin(), weights.end())(random);
        weights[choice] = 0;
        if ((is_applied = apply_action(state, actions[choice]))) trace.push_back(actions[choice]);
      }
      if (!is_applied) break;
      if (find_violation(state)) return printf("walk %d: ", walk), print_counterexample(initial, trace), 1;
    }
    if (logs.size() > 50000) discard_logs(initial_log_count);
  }
  return puts("PASS (sampled)"), 0;
}

uint64_t hash_state(const State &state) {
  uint64_t words[sizeof state / 8], hash = 0;
  memcpy(words, &state, sizeof state);
  for (uint64_t word : words) {
    __uint128_t product = __uint128_t(hash ^ word ^ 0xe7037ed1a0b428db) * 0xa0761d6478bd642f;
    hash = uint64_t(product) ^ uint64_t(product >> 64);
  }
  return hash | !hash;
}

// A depth-first search that stores visited states as 64-bit hashes.
int run_exhaustive_search(const State &initial) {
  struct Frame { State state; std::vector<Action> remaining_actions; Action last_action; };
  std::vector<uint64_t> visited(1ull << options.hash_bits);
  std::vector<Frame> stack{{initial, list_actions(initial), {}}};
  const time_t deadline = time(nullptr) + options.timeout_seconds;
  size_t state_count = 1;
  while (!stack.empty()) {
    Frame &frame = stack.back();
    if (frame.remaining_actions.empty()) {
      stack.pop_back();
      continue;
    }
    frame.last_action = frame.remaining_actions.back(), frame.remaining_actions.pop_back();
    State next = frame.state;
    if (!apply_action(next, frame.last_action)) continue;
    uint64_t hash = hash_state(next), slot = hash % visited.size();
    while (visited[slot] && visited[slot] != hash) slot = (slot + 1) % visited.size();
    if (visited[slot]) continue;
    visited[slot] = hash;
    if (find_violation(next)) {
      std::vector<Action> trace;
      for (const Frame &earlier : stack) trace.push_back(earlier.last_action);
      return print_counterexample(initial, trace), 1;
    }
    if (++state_count % 4096 == 0 && (time(nullptr) > deadline || state_count > visited.size() * 0.85))
      return printf("INCOMPLETE after %zu states\n", state_count), 2;
    stack.push_back({next, list_actions(next), {}});
  }
  return printf("PASS, %zu states\n", state_count), 0;
}

int main(int argument_count, char **arguments) {
#define REGISTER_OPTION(name, value) {#name, &options.name},
  std::map<std::string, int *> option_by_name{OPTIONS(REGISTER_OPTION)};
  for (int index = 1; index < argument_count; index++) {
    std::string argument = arguments[index];
    size_t separator = argument.find('=');
    *option_by_name.at(argument.substr(0, separator)) = std::stoi(argument.substr(separator + 1));
    printf("%s ", arguments[index]);
  }
  State initial = create_initial_state();
  return options.walks ? run_random_walks(initial) : run_exhaustive_search(initial);
}
