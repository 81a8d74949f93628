# Reads the output of go test -v. Prints each failed test with its last messages, and without the logs of its nodes.

BEGIN {
	max_message_count = 12
	first_line_count = 3
	last_line_count = 10
	max_crash_line_count = 12
	max_line_length = 700
	print "== summary of the failures"
}

# Omits the middle of a long message. A scenario's report ends with its violations.
function print_message(key,    count, number) {
	count = line_counts[key]
	for (number = 1; number <= count; number++) {
		if (number <= first_line_count || number > count - last_line_count) print "    " lines[key, number]
		else if (number == first_line_count + 1) print "            [...]"
	}
}

function print_messages(name,    number) {
	number = message_counts[name] - max_message_count + 1
	for (number = number < 1 ? 1 : number; number <= message_counts[name]; number++) {
		print_message(name SUBSEP number)
	}
}

{ line = substr($0, 1, max_line_length) }

/^=== (RUN|CONT|NAME) / {
	test_name = $3
	message_key = ""
	next
}

# A message can quote the output of another test process.
message_key != "" && /^        / {
	if ($0 !~ /^ *(=== |--- |\{"time"|$)|\.log:$/) lines[message_key, ++line_counts[message_key]] = line
	next
}

/^ *--- FAIL: / {
	print line
	print_messages($3)
}

/^ *--- (FAIL|PASS|SKIP): / {
	message_key = ""
	next
}

# The result of a package. The next package may reuse a test's name.
/^(ok  |FAIL)\t/ {
	if ($1 == "FAIL") print line
	split("", message_counts)
	crash_line_count = 0
	next
}

/^(panic: |fatal error: |WARNING: DATA RACE|# )/ { crash_line_count = max_crash_line_count }

crash_line_count > 0 {
	crash_line_count--
	print line
	next
}

# A message starts with its source position. testcluster.PrintLogsOnFailure continues with the name of a log.
/^    [^ ]+\.go:[0-9]+: / {
	message_key = ""
	if ($2 ~ /\.log:$/) next
	message_key = test_name SUBSEP (++message_counts[test_name])
	line_counts[message_key] = 1
	lines[message_key, 1] = line
}
