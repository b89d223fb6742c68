mod fixture;
mod fork_choice;
mod incidents;
mod inclusion;
mod property;
mod reference;
mod template;
mod validation;
