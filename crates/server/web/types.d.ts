// The parts of the HTTP interface's replies that the pages read. /openapi.json has them all.

interface ApiFailure { kind: string; cause: string; cure: string | null }
interface Progress { doing: string; done: number; total: number }
interface HealthFinding { text: string; affects_answers: boolean }

interface Trace {
  trace: string; id: number; state: 'uploading' | 'building' | 'ready' | 'failed' | 'expired'; owner: string;
  recorded_at: string; labels: Record<string, string>;
  source: string; ranks: number; stored_bytes: number; run: string | null;
  progress: Progress | null; error: ApiFailure | null;
  // The rest are present once it is ready.
  nodes?: number; events?: number; steps?: number; first_step?: number | null;
  last_step?: number | null; steps_from?: string; total_ns?: number; partial?: string | null;
  health?: { messages: number; unmatched: number; repaired: number; findings: HealthFinding[] };
}

type Clause = Record<string, string>;
interface ClauseSetting { name: string; required: boolean; choices: string[] }
interface ClauseKind { kind: string; title: string; example: Clause; settings: ClauseSetting[] }
/** Any other field is a list of clauses of one kind. */
interface Scenario {
  [kind: string]: unknown;
  costs?: string; noise_clock?: string; seed?: Seed; seeds?: number; sweep?: { setting: string; values: string[] };
}
type Seed = number | { rawJSON: string };
interface JSON { rawJSON(text: string): Seed }

type Figure = 'mean_step' | 'median_step' | 'p99_step' | 'total';
interface Change { base_ns: number; other_ns: number; change_ns: number; change_percent: number | null }
type Comparison = Record<Figure, Change> & { base: string };
interface Scatter { mean_ns: number; min_ns: number; max_ns: number; change_percent: number | null }
/** The least and most that the costs which a trace allows would give. */
type Allowed = Record<`${Figure}_ns`, [number, number]>;
type Spread = Record<Figure, Scatter> & { value: string | null; seeds: number };

interface Run {
  permanent_id: string; simulated_years_per_day: number | null;
  run: string; trace: string; partial: string | null; owner: string; scenario: Scenario;
  state: 'queued' | 'running' | 'published' | 'failed' | 'cancelled'; attempt: number;
  queue_position: number | null; progress: Progress | null; error: ApiFailure | null;
  against_recording: Comparison | null; spread: Spread[];
  // The rest are present once it is published.
  digest?: string; total_ns?: number; events?: number; elapsed_ns?: number; notes?: string[];
  variants?: { seed: Seed; value: string | null; range?: Allowed | null }[];
  step_times?: { mean_ns: number; median_ns: number; p99_ns: number };
}

interface ServerInfo {
  id: number; address: string; machine: string; cores: number; memory_bytes: number;
  alive: boolean; silent: boolean; draining: boolean; voter: boolean;
}
interface Cluster {
  healthy: boolean; problems: string[]; notices?: string[]; leader: number | null; copies: number;
  under_replicated: number; servers: ServerInfo[]; queue: Run[]; uploads: Record<string, number>;
}

interface StepColumn {
  first: number; last: number; min_ns: number; mean_ns: number; max_ns: number; worst: number;
  worst_ns: number; unusual: number;
}
interface StepBand { value: string | null; low_ns: number[]; high_ns: number[] }
interface GroupSteps { group: number; ranks: number; members: string; steps: number; median_step_ns: number; unusual: number }
interface GroupChange extends GroupSteps { against: Comparison; spread?: Spread[] }
interface StepChart { columns: StepColumn[]; bands: StepBand[]; spread?: Spread[]; groups: GroupSteps[]; unmarked?: string }

/** A report keeps only the first few nodes and hosts, and says how many there are. */
interface Placed { nodes: number[]; hosts: string[]; node_count?: number }
interface Finding extends Placed {
  kind: string; text: string; group: number; first_step: number | null; last_step: number | null;
  gain_ns: number; alone_ns: number; judged_cost_ns: number | null; farm_gain_ns: number | null; gain_range_ns: [number, number] | null;
  scenario: string[] | null; binding?: SharedCores[];
}
interface SharedCores { host: string; cores: string; ranks: number[]; threads: number; cpu_ns: number; queued_ns: number }
interface Hang { text: string; is_deadlock: boolean; places: { text: string }[]; chain: { text: string }[]; links: number }
interface Diagnosis { answer: string; judged_ns: number; findings: Finding[]; exclude: string[]; notes: string[]; hang: Hang | null }

interface CallSite { function: string; file: string | null; line: number | null }
interface TriedChange {
  kind: string; change: string; assumes: string; call_paths: CallSite[][]; scenario: string[] | null; run: string; gain_ns: number;
  mean_step: Change; range: { gain_ns: [number, number] } | null; may_not_pay: boolean;
}
interface Advice { progress: { done: number; total: number } | null; answer: string; total_ns: number; advice: TriedChange[]; notes: string[] }

interface DiffSide {
  trace: string; run: string | null; ranks: number; nodes: number; group: number; steps: number;
  mean_step_ns: number; median_step_ns: number; outside_steps_ns: number; total_ns: number; simulated_years_per_day: number | null;
}
interface DiffFinding extends Placed {
  cause: string; text: string; gain_ns: number; step_ns: number; replayed: boolean; scenario: string[] | null; old_scenario: string[] | null;
}
interface Layout {
  run: string; answer: string; scenario: string[]; notes: string[];
  components: { name: string; first_rank: number; ranks: number; recorded_ranks: number[]; compute_ns: number; calls_ns: number }[];
  recordings: { trace: string; split: number[]; total_ns: number; replayed_ns: number }[];
}
interface StartUpDiff { old_ns: number; new_ns: number; text: string | null; regions: { region: string; old_ns: number; new_ns: number }[] }
interface Diff { answer: string; start_up?: StartUpDiff | null; baseline: { label: string; recordings: { trace: string; change_percent: number }[] } | null; old: DiffSide; new: DiffSide; mean_step_change_ns: number; findings: DiffFinding[]; unexplained_ns: number; notes: string[] }

interface HostHarm {
  host: string; jobs_seen: number; jobs_hurt: number; lost_ns: number; excluded: boolean; reason: string | null;
  worst_jobs: { trace: string; lost_ns: number }[];
}
interface SwitchHarm { switch: string; link_to: string | null; jobs_hurt: number; lost_ns: number; worst_jobs: HostHarm['worst_jobs'] }
interface Nodes { answer: string; nodes: HostHarm[]; switches: SwitchHarm[]; exclude: string[]; notes: string[] }

interface StepSpan { first_step: number; last_step: number; mean_step_ns: number }
interface JobStatus {
  trace: string; state: 'running' | 'stuck' | 'silent' | 'ended'; answer: string; step: number | null; counts_rounds: boolean; snapshot: string | null; run: string | null;
  age_ns: number; trend: { judged: StepSpan; before: StepSpan | null; history: StepSpan[] } | null; judged_ns: number; lost_ns: number;
  simulated_years_per_day: number | null; findings: Finding[]; exclude: string[]; stuck: Hang | null; notes: string[];
}

interface Origin {
  rank: number; node: number; host: string; step: number | null; other_group?: number; region: string;
  region_path: string; kind: 'compute' | 'transfer' | 'tracer' | 'noise'; excess_ns: number;
  gain_ns: number; start_ns: number; end_ns: number; scenario: string[];
}
interface ChainEntry {
  rank: number; node: number; step: number | null; other_group?: number; op: string; region: string; start_ns: number;
  end_ns: number; waited_ns: number; wait: string | null; released_ns: number | null; is_origin: boolean;
}
interface Cause { kind: string; region_path: string; rank: number; node: number; ranks: number; excess_ns: number }
interface Why {
  step: number; group: number; rank: number | null; verdict: string; answer: string; doubt?: { text: string } | null; origin: Origin | null; runners_up: Origin[];
  causes: Cause[]; chain: ChainEntry[]; chain_length: number; chain_summary: string; notes: string[];
  reach: { text: string; spread_ns: number; last_hit_step: number | null } | null;
}
interface Stall { kind: string; alike: { steps: number } | null; step: number; rank: number | null; why_group: number | null; why_step: number | null; excess_ns: number; answer: string }
interface Stalls { stalls: Stall[]; found: number; notes: string[] }

interface HeatRow { first: number; last: number; waiting_ns: number[] }
interface HeatMap { by_rank: boolean; edges_ns: number[]; column_steps: number[]; column_last_steps: number[]; rows: HeatRow[] }
interface Bar {
  start_ns: number; end_ns: number; kind: 'compute' | 'transfer' | 'waiting' | 'tracer';
  op: string; region: string; step: number | null; pieces: number; longest_ns: number;
}
interface Timelines { from_ns: number; to_ns: number; ranks: { rank: number; node: number; bars: Bar[]; longest_wait: Bar | null }[] }

interface Waited { waiting_ns: number; caused_ns: number }
interface Waits {
  elapsed_ns: number; compute_ns: number; notes: string[];
  total: Waited & Record<'late_sender_ns' | 'late_receiver_ns' | 'collective_ns' | 'scan_ns' | 'progress_ns', number>;
  ranks: (Waited & { rank: number; node: number })[];
  nodes: (Waited & { node: number; host: string })[];
  regions: (Waited & { region: string })[];
  efficiency: Record<'parallel' | 'load_balance' | 'serialisation' | 'transfer', number> | null;
  critical_path: {
    length_ns: number; compute_ns: number; transfer_ns: number; hops: number;
    ranks: { rank: number; node: number; time_ns: number }[];
    regions: { region: string; time_ns: number }[];
  } | null;
}

interface ProfiledFunction {
  function: string; file: string | null; activity: string; critical_ns: number; total_ns: number; lines: { line: number; critical_ns: number }[];
}
interface RankThreads { rank: number; host: string; threads: { cores: string; cpu_ns: number; queued_ns: number }[] }
interface Profile {
  answer: string; path_ns: number; mpi_ns: number; file_io_ns: number; total_ns: number; samples: number;
  functions: ProfiledFunction[]; threads: RankThreads[]; notes: string[];
}

interface NamedNode { node: number; host: string; first_rank: number; last_rank: number }
interface Names { nodes: NamedNode[]; regions: string[]; placed_nodes: number; step_groups: [number, number][] }

// What a report's file holds.

interface Wave { why?: Why | null; map: HeatMap; nodes?: string | null; timelines?: Timelines | null }
interface RunReport {
  version: string; run: Run; flags: string | null; size: { ranks: number; nodes: number; steps: number }; warnings: string[];
  diagnosis: Diagnosis; advice?: Advice; steps?: Omit<StepChart, 'groups'> & { groups: GroupChange[] }; recorded?: StepChart | null; wave?: Wave;
}
interface DiffReport { version: string; title: string; diff: Diff; charts: (StepChart | null)[] }

// What the pages pass among themselves.

type Child = Node | string | false | null | undefined | Child[];
type Settings = Record<string, string | number | boolean | null | undefined>;
/** One showing of a view. The signal aborts when the user leaves it. */
interface Visit { query: URLSearchParams; signal: AbortSignal }
/** `group` is null for the main step group. The steps in `trace` are those of that group. */
interface RunVisit extends Visit { run: Run; trace: Trace; group: number | null; groups: GroupSteps[] }

interface RunList { runs: Run[]; earlier: string | null }
