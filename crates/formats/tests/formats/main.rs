//! Import and export, on small fixtures and on real archives.

mod export;
mod extrae;
mod otf2;
mod paraver;
mod real;
mod support;
mod table;
