#!/usr/bin/env python3
"""Plays stories on real nodes, records what the clients see, and judges the record. Exits with 1 if a promise broke."""
import argparse, os, shutil, subprocess, sys, tempfile, traceback
sys.dont_write_bytecode = True
import cluster, judge, stories
import alert_stories, cluster_stories, disk_stories, gap_stories, history_stories, limit_stories, narrow_stories, panel_stories, real_stories, region_stories, starter_stories, team_stories, tenant_stories, window_stories  # noqa: F401 Each adds its stories.


def play(name, args):
    folder = tempfile.mkdtemp(prefix=f"{name}-{args.seed}-", dir=args.dir)
    print(f"{name}, seed {args.seed}, in {folder}", flush=True)
    cluster.network()
    cluster.Node.new_machines, cluster.Cluster.narrow = args.new_machines, args.narrow
    run = stories.Run(folder, cluster.Record(folder + "/record.jsonl"), args.seed, args.seconds, args.faults and args.faults.split(","))
    run.programs = {program: getattr(args, program) for program in real_stories.PROGRAMS}
    run.crowded, run.confirms, run.grpc = args.crowd, not args.no_confirmation, args.grpc
    try:
        stories.STORIES[name](run)
    except Exception:
        run.claim("checker", False, "the story stopped: " + traceback.format_exc()[-900:])
    finally:
        [c.close() for c in cluster.Cluster.all]
    verdict = judge.Judge(judge.load(folder + "/record.jsonl"))
    print(judge.report(verdict), flush=True)
    if not verdict.broken and not args.keep:
        shutil.rmtree(folder)
    return bool(verdict.broken)


def main():
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter,
                                epilog="stories:\n" + "\n".join(f"  {name:20}{f.__doc__}" for name, f in stories.STORIES.items()))
    p.add_argument("stories", nargs="*", help="all of them by default")
    p.add_argument("--seed", type=int, default=1)
    p.add_argument("--seconds", type=int, default=240, help="of random faults, or of a cut in a story with real senders")
    p.add_argument("--faults", help="only these kinds, with commas")
    p.add_argument("--new-machines", action="store_true", help="a node that loses its disk also loses what it keeps outside its folder")
    p.add_argument("--narrow", action="store_true", help="tenants start on one partition, as by default, and not on eight")
    p.add_argument("--crowd", action="store_true", help="add 1,000 small writes a second to `storm`, `upgrade` or a real-* story, so that nodes serve in sweeps")
    p.add_argument("--no-confirmation", action="store_true", help="give the tenants of a real-* story a confirm_seconds of 0")
    p.add_argument("--grpc", action="store_true", help="have the Collectors of a real-* story send over gRPC")
    for name in real_stories.PROGRAMS:
        p.add_argument("--" + name, default=name, type=lambda path: os.path.abspath(shutil.which(path) or path), metavar="PATH", help="for the stories named real-*")
    p.add_argument("--dir", help="where runs are kept")
    p.add_argument("--keep", action="store_true", help="also a run that passed")
    p.add_argument("--judge", metavar="RECORD", help="judge an earlier record")
    p.add_argument("--forge", metavar="RECORD", help="falsify a record of `storm` in many ways, and see each caught")
    p.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = p.parse_args()
    if args.judge:
        verdict = judge.Judge(judge.load(args.judge))
        print(judge.report(verdict))
        return bool(verdict.broken)
    if args.forge:
        import forge
        return forge.main(args.forge)
    if args.inside:
        return play(args.stories[0], args)
    options = [f"--{k}={v}" for k in ("seed", "seconds", "faults", "dir", *real_stories.PROGRAMS) if (v := getattr(args, k)) is not None] + ["--keep"] * args.keep + ["--new-machines"] * args.new_machines + ["--crowd"] * args.crowd
    options += ["--no-confirmation"] * args.no_confirmation + ["--narrow"] * args.narrow + ["--grpc"] * args.grpc
    failed = [name for name in args.stories or stories.STORIES
              if subprocess.call(["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, __file__, "--inside", name, *options])]
    print("failed: " + " ".join(failed) if failed else "all held")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
