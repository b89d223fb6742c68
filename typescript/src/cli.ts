#!/usr/bin/env node
import { runCommand } from "./command.js";

const { status, output } = runCommand(process.argv.slice(2));
(status === 0 ? process.stdout : process.stderr).write(`${output}\n`);
process.exitCode = status;
