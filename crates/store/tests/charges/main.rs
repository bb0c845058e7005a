//! Holds every command's charges against what it really takes, with each of its arguments stretched.
//! It has a program to itself, to count allocations.

mod memory;
mod rows;
mod scene;
mod work;
