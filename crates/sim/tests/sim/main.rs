//! The engine against a plain sequential replay, and scenarios as users write them.

mod composition;
mod damage;
mod devices;
mod difference;
mod ends;
mod engine;
mod files;
mod laws;
mod leeway;
mod model_costs;
mod node_links;
mod noise;
mod oracle;
mod range;
mod remedies;
mod reshape;
mod rounds;
mod scenarios;
mod support;
mod sweep;
mod timetable;
mod twins;
