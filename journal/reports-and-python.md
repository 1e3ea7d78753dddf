# Reports and the Python package

## One renderer for pages and reports

A ticket needs one file, and the charts were canvas code that asks a server. The options were weighed, and only the last built.

| Option | Against it |
|---|---|
| SVG and HTML from Rust | Every chart and sentence twice. Its one gain is a viewer that runs no scripts |
| The whole web view with recorded replies | The server must guess each address that the pages will ask for, and most links would be dead |
| A bundler | A build step and a generated file, where there is none |
| The pages' own modules as `data:` addresses in an import map, and the answers as JSON | Percent-encoding nearly doubles the code |

So rendering moved from `views/` to `cards/`, which call nothing. The file's body holds the answer and findings as plain text until the script replaces them.
Reports took 148 KiB for 192 ranks with no stall, 607 KiB for a wave over 1,024 ranks, and 272 KiB for `ring` on 16,384.

The size does not follow from the pictures alone, since a region's name may be a megabyte and is in every bar. Texts are clipped, and the
report is made again with coarser pictures until it fits. Flags and exclude lists are whole or left out, since people paste them.

## How Python reaches a home

| Option | Against it |
|---|---|
| Run a command for each call | A second client to keep, and a server's start for each call |
| Read the home's `server.json` | Something must still run the server, whose port changes when another command takes it over |
| Bindings to the Rust client | A wheel for each platform, and a compiler for an install from git |
| Start `ripplecast ui`, and use its gateway | It had to learn to stream files, and to end when its stdin closes |

The last keeps one HTTP client for both. A cluster on a loopback port goes through it too if the command is installed, since the command checks who listens before it sends a token.

A finding's `scenario` is a list of words. The pages first parsed those into a request, and Python would have done so again, so `POST /v1/runs` takes `flags`.
