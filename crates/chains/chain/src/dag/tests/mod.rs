mod fixture;
mod fork_choice;
mod incidents;
mod pivot_time;
mod property;
mod reference;
mod template;
mod validation;
